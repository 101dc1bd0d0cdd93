// Lists of jobs: a user's, or an array's.

import { html } from "./dom.js";
import { count, duration, moment } from "./format.js";
import { JOB_STATES, address, empty, heading, link, quiet, stateBadge, table, tabs, usersText } from "./parts.js";

const PAGE = 50;

export async function jobsView({ get, query }) {
  const [me, list] = await Promise.all([get("me"), jobList(get, "jobs", "jobs", query)]);
  return [heading("Jobs", quiet(`of ${me.name}`)), stateTabs("jobs", me.jobs, query), list];
}

export function stateTabs(place, counts, { user, state: chosen }) {
  const states = Object.keys(JOB_STATES).filter((state) => counts[state] || state === chosen);
  return tabs("States", [
    ["all", address(place, { user }), !chosen],
    ...states.map((state) => [`${count(counts[state])} ${state}`, address(place, { user, state }), state === chosen]),
  ]);
}

// `path` is the API's, and `place` this page's.
export async function jobList(get, path, place, { user, state, after }) {
  const { jobs, next } = await get(path, { state, after, limit: PAGE });
  const rows = jobs.map((job) => [
    link(address(`jobs/${job.id}`, { user }), job.id),
    stateBadge(job.state),
    html("span", "clipped", usersText(job.name)),
    job.host,
    job.saved_checkpoint || null,
    job.at_risk_seconds ? duration(job.at_risk_seconds) : null,
    moment(job.submitted_at),
    html("span", "prose", usersText(job.reason)),
  ]);
  const headings = ["Job", "State", "Name", "Host", ">Checkpoint", ">Unsaved", "Submitted", "Note"];
  return html(
    "section",
    "card",
    rows.length ? table(headings, rows, jobs.map(({ id }) => id)) : empty("No jobs here."),
    next && html("p", "footnote", link(address(place, { user, state, after: next }), "More jobs")),
  );
}
