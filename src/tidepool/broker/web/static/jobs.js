// Lists of jobs: a user's, or an array's.

import { html } from "./dom.js";
import { count, duration, moment } from "./format.js";
import { JOB_STATES, address, badge, empty, heading, link, quiet, stateBadge, table, tabs, usersText } from "./parts.js";

const PAGE = 50;

export async function jobsView({ get, query }) {
  const { you, arrays } = await get("overview");
  const list = await jobList(get, "jobs", "jobs", query, arrays);
  return [heading("Jobs", quiet(`of ${you.name}`)), stateTabs("jobs", you.jobs, query), list];
}

export const unsavedBadge = (risk) => risk?.unsaved > 0 && badge(`${count(risk.unsaved)} not saved`, "warn");

export const rowText = ({ row, columns }) =>
  (columns?.length ? columns : Object.keys(row)).map((name, at) => [at > 0 && ", ", usersText(`${name}=${row[name]}`)]);

export function stateTabs(place, counts, { user, state: chosen }) {
  const states = Object.keys(JOB_STATES).filter((state) => counts[state] || state === chosen);
  return tabs("States", [
    ["all", address(place, { user }), !chosen],
    ...states.map((state) => [`${count(counts[state])} ${state}`, address(place, { user, state }), state === chosen]),
  ]);
}

const unsavedWork = (risk) => risk?.at_risk_seconds > 0 && duration(risk.at_risk_seconds);

// `path` is the API's, and `place` this page's.
export async function jobList(get, path, place, { user, state, after }, arrays = {}) {
  const { jobs, next } = await get(path, { state, after, limit: PAGE });
  const rows = jobs.map((job) => [
    link(address(`jobs/${job.id}`, { user }), job.id),
    stateBadge(job.state),
    job.row ? html("span", "wrapped", rowText(job)) : html("span", "clipped", usersText(job.name)),
    job.host,
    job.counts ? unsavedBadge(arrays[job.id]) : job.saved_checkpoint || (job.at_risk_seconds > 0 && badge("none", "warn")),
    unsavedWork(job.counts ? arrays[job.id] : job),
    moment(job.submitted_at),
    html("span", "prose", usersText(job.reason)),
  ]);
  const headings = ["Job", "State", jobs[0]?.row ? "Row" : "Name", "Host", ">Checkpoint", ">Unsaved", "Submitted", "Note"];
  return html(
    "section",
    "card",
    rows.length ? table(headings, rows, jobs.map(({ id }) => id)) : empty("No jobs here."),
    next && html("p", "footnote", link(address(place, { user, state, after: next }), "More jobs")),
  );
}
