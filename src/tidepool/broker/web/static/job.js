// One job with its timeline and output, or one array with its jobs.

import { html } from "./dom.js";
import { counted, duration, moment, size } from "./format.js";
import { jobList, stateTabs } from "./jobs.js";
import { outputCard } from "./output.js";
import { card, empty, figure, heading, quiet, stateBadge, usersText } from "./parts.js";
import { timelineCard } from "./timeline.js";

export async function jobView(visit) {
  const { get, subject, query, memory } = visit;
  const path = `jobs/${encodeURIComponent(subject)}`;
  const job = await get(path);
  memory.spec ??= await get(`${path}/spec`);
  const top = [
    heading(`${job.counts ? "Array" : "Job"} ${job.id}`, stateBadge(job.state), quiet(usersText(job.name))),
    html("p", "command", html("code", {}, memory.spec.command.map(quoted).join(" "))),
  ];
  if (job.counts) {
    return [top, stateTabs(path, job.counts, query), await jobList(get, `${path}/tasks`, path, query)];
  }
  const [history, output] = await Promise.all([
    get(`${path}/history`),
    outputCard(visit, path, job).catch(async (error) => {
      await get(path); // if the broker has just gone, this throws, and the page keeps what it shows
      return card("Output", null, empty(error.message));
    }),
  ]);
  return [top, html("div", "stack", facts(job), timelineCard(job, history), output)];
}

const quoted = (word) => (/^[\w./=:,+@%-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);

const holderName = ({ host, lab, in_touch: inTouch }) => `${host} (${lab}${inTouch ? "" : ", out of reach"})`;

const seconds = (count) => (count < 60 ? `${Number(count.toFixed(count < 1 ? 3 : 1))}\u00a0s` : duration(count));

const causes = (parts) =>
  Object.entries(parts)
    .filter(([, count]) => count >= 0.001)
    .map(([cause, count]) => `${seconds(count)} ${cause}`)
    .join(", ");

function saveCost({ pause, own, restart, cpu = 0 }) {
  const parts = { "writing its own state": own, paused: pause, "starting again": restart, "waiting for a core": cpu };
  return figure("A save costs", seconds(pause + own + restart + cpu), causes(parts));
}

function lost({ losses: { saving, redone, waiting } }) {
  const parts = { saving, "doing work again": redone, "waiting to resume": waiting };
  return figure("Lost so far", seconds(saving + redone + waiting), causes(parts));
}

function facts(job) {
  const { needs, holders, saved_checkpoint: saved, exit_code: code } = job;
  const remarks = [...new Set([job.reason, job.warning])].filter(Boolean);
  return html(
    "section",
    "card",
    html(
      "dl",
      "figures small",
      figure("Host", job.host ?? "none", job.host && `${job.lab}, ${job.campus}`),
      figure("Checkpoint", saved || "none", saved > 0 && moment(job.saved_at)),
      figure("Copies", holders.filter((each) => each.in_touch).length, holders.map(holderName).join(", ")),
      code === null ? figure("Unsaved work", duration(job.at_risk_seconds)) : figure("Exit code", code),
      job.save_cost && saveCost(job.save_cost),
      job.losses && lost(job),
      figure("Needs", counted(needs.cores, "core"), `${size(needs.memory)} memory, ${size(needs.disk)} disk`),
    ),
    remarks.map((remark) => html("p", "footnote", usersText(remark))),
  );
}
