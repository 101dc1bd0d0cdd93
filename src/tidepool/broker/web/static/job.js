// One job with its timeline and output, or one array with its jobs.

import { controls } from "./actions.js";
import { html } from "./dom.js";
import { count, counted, duration, moment, size } from "./format.js";
import { jobList, rowText, stateTabs, unsavedBadge } from "./jobs.js";
import { filesCard, processesCard } from "./live.js";
import { outputCard } from "./output.js";
import { address, badge, card, empty, figure, heading, link, quiet, stateBadge, usersText } from "./parts.js";
import { resultsCard } from "./results.js";
import { timelineCard } from "./timeline.js";

const SHOWN_PARENTS = 20;
const STOPPED = ["failed", "cancelled"];

export async function jobView(visit) {
  const { get, subject, query, memory } = visit;
  const path = `jobs/${encodeURIComponent(subject)}`;
  const job = await get(path);
  memory.spec ??= await get(`${path}/spec`);
  const risk = job.counts && (await get("overview")).arrays?.[job.id];
  const top = [
    heading(`${job.counts ? "Array" : "Job"} ${job.id}`, stateBadge(job.state), unsavedBadge(risk), quiet(usersText(job.name)), controls(job, query.user)),
    html("p", "command", html("code", {}, (job.command ?? filledIn(memory.spec.command, job.row)).map((word, at) => [at > 0 && " ", usersText(quoted(visible(word)))]))),
    job.row && html("p", "detail", quiet("Row "), rowText(job)),
    jobLinks("Part of array", job.id.includes(".") ? [job.id.split(".")[0]] : [], query.user),
    jobLinks("Run again as", job.reruns, query.user),
    memory.spec.campuses && html("p", "detail", quiet("Kept on "), memory.spec.campuses.join(", ")),
    parents(memory.spec, query.user),
  ];
  if (job.counts) {
    const reason = job.reason_code && html("p", "detail", usersText(job.reason));
    return [top, reason, arrayFacts(job), stateTabs(path, job.counts, query), await jobList(visit, path)];
  }
  const orWhyNot = (title, wanted) =>
    wanted.catch(async (error) => {
      await get(path); // if the broker has just gone, this throws, and the page keeps what it shows
      return card(title, null, empty(error.message));
    });
  const isSeen = job.processes != null;
  const [kept, history, output, ...more] = await Promise.all([
    STOPPED.includes(job.state) && get(`${path}/checkpoints`).then(({ checkpoints }) => checkpoints[0]),
    get(`${path}/history`),
    orWhyNot("Output", outputCard(visit, path, job)),
    isSeen && orWhyNot("Processes", processesCard(visit, path)),
    isSeen && filesCard(visit, path),
    (job.results || job.partial) && orWhyNot("Results", resultsCard(visit, path, job)),
  ]);
  return [top, html("div", "stack", facts(job, history, kept), timelineCard(job, history), output, more)];
}

function parents({ after = [], job_data: data = [], excerpts = [] }, user) {
  const ids = [...new Set([...after, ...data, ...excerpts.map(({ job }) => job)])].filter(Boolean);
  return jobLinks("Depends on", ids, user);
}

function jobLinks(label, ids, user) {
  const links = ids.slice(0, SHOWN_PARENTS).map((id, at) => [at > 0 && ", ", link(address(`jobs/${id}`, { user }), id)]);
  const rest = ids.length - links.length;
  return ids.length > 0 && html("p", "detail", quiet(`${label} `), links, rest > 0 && ` and ${count(rest)} more`);
}

// For an administrator, who gets another's command only from its spec.
const filledIn = (command, row) =>
  command.map((word) => word.replace(/(?<![${])\{([^{}]+)\}/g, (whole, name) => (row && Object.hasOwn(row, name) ? row[name] : whole)));

function arrayFacts({ needs, peak_memory: memory, peak_disk: disk, seconds_left: left }) {
  const figures = [
    left && figure("Time left", `about ${duration(left)}`, "by the jobs that have succeeded"),
    memory && figure("Peak memory", size(memory), `in any one job; each starts with ${size(needs.memory)}`),
    disk && figure("Peak disk", size(disk), `in any one job; each starts with ${size(needs.disk)}`),
  ].filter(Boolean);
  return figures.length > 0 && html("section", { class: "card summary", "data-key": "facts" }, html("dl", "figures small", figures));
}

const inUse = ({ needs, cores_in_use: cores, memory_in_use: memory, processes }) => [
  figure("Cores in use", cores.toFixed(2), `of ${needs.cores}, by ${count(processes)} process${processes === 1 ? "" : "es"}`),
  figure("Memory in use", size(memory), `of ${size(needs.memory)}`),
];

// These would reorder the rest of a script.
const visible = (word) => word.replace(/\p{Bidi_Control}/gu, (mark) => `\\u${mark.charCodeAt(0).toString(16).padStart(4, "0")}`);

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

function lost({ state, losses: { saving, redone, waiting } }, { instances }) {
  const dropped = (state === "cancelled" && instances.findLast((each) => !each.on_trial)?.unsaved_seconds) || 0;
  const parts = { saving, "doing work again": redone, "waiting to resume": waiting, "never saved": dropped };
  return figure("Lost so far", seconds(saving + redone + waiting + dropped), causes(parts));
}

// `kept` is given for a job that has stopped, whose checkpoint goes from its holders to the vault.
function copies({ state, holders, source, saved_checkpoint: saved }, kept) {
  if (kept?.files) return figure("Copies", "in the vault", kept.kept_until && `until ${moment(kept.kept_until)}`);
  if (kept) return figure("Copies", kept.pending ? "on hosts" : "none", usersText(kept.reason || "on the way to the vault"));
  if (state === "succeeded") return null;
  if (source && !saved) return figure("Copies", "in the vault");
  const inReach = holders.filter((each) => each.in_touch);
  const isOneLab = inReach.length > 1 && new Set(inReach.map(({ lab }) => lab)).size === 1;
  return figure("Copies", [inReach.length, isOneLab && [" ", badge("one lab", "warn")]], holders.map(holderName).join(", "));
}

function facts(job, history, kept) {
  const { needs, source, saved_checkpoint: saved, exit_code: code } = job;
  const asOf = job.ended_at || job.processes != null ? "" : ", as last saved";
  const remarks = [...new Set([job.reason, job.warning, job.use_unknown])].filter(Boolean);
  return html(
    "section",
    "card",
    html(
      "dl",
      "figures small",
      figure("Host", job.host ?? "none", job.host && `${job.lab}, ${job.campus}`),
      figure("Checkpoint", saved || (source ? `${source.checkpoint} of job ${source.job}` : "none"), [saved > 0 && `${moment(job.saved_at)}; `, `kind: ${job.checkpoint}`]),
      copies(job, kept),
      code === null ? figure("Unsaved work", duration(job.at_risk_seconds)) : figure("Exit code", code),
      job.save_cost && saveCost(job.save_cost),
      job.losses && lost(job, history),
      job.processes != null && inUse(job),
      figure("Needs", counted(needs.cores, "core"), `${size(needs.memory)} memory, ${size(needs.disk)} disk`),
      job.peak_memory && figure("Peak memory", size(job.peak_memory), `of ${size(needs.memory)}${asOf}`),
      job.peak_disk && figure("Peak disk", size(job.peak_disk), `of ${size(needs.disk)}${asOf}`),
      job.cpu_seconds && figure("CPU time", seconds(job.cpu_seconds), `in all${asOf}`),
    ),
    remarks.map((remark) => html("p", "footnote", usersText(remark))),
  );
}
