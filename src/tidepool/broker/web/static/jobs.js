// Lists of jobs: a user's, or an array's.

import { serverTime } from "./api.js";
import { html } from "./dom.js";
import { count, duration, moment } from "./format.js";
import { JOB_STATES, address, badge, empty, hasWords, heading, link, quiet, searchBox, stateBadge, table, tabs, usersText } from "./parts.js";

const PAGE = 50;
const SEARCHED_PAGE = 1000;
const SEARCHED_PAGES = 10;
const PAGE_KEPT_MS = 1500; // a search that reads several pages is repeated less often than a list

export async function jobsView(visit) {
  const { get, query } = visit;
  const { you, arrays } = await get("overview");
  const list = await jobList(visit, "jobs", arrays);
  return [heading("Jobs", quiet(`of ${you.name}`)), stateTabs("jobs", you.jobs, query), list];
}

export const unsavedBadge = (risk) => risk?.unsaved > 0 && badge(`${count(risk.unsaved)} not saved`, "warn");

export const rowText = ({ row, columns }) =>
  (columns?.length ? columns : Object.keys(row)).map((name, at) => [at > 0 && ", ", usersText(`${name}=${row[name]}`)]);

export function stateTabs(place, counts, { user, search, state: chosen }) {
  const states = Object.keys(JOB_STATES).filter((state) => counts[state] || state === chosen);
  return tabs("States", [
    ["all", address(place, { user, search }), !chosen],
    ...states.map((state) => [`${count(counts[state])} ${state}`, address(place, { user, search, state }), state === chosen]),
  ]);
}

const unsavedWork = (risk) => risk?.at_risk_seconds > 0 && duration(risk.at_risk_seconds);

async function found({ get, query: { state, after, search }, memory }, path) {
  if (Date.now() < memory.found?.until) return memory.found;
  const jobs = [];
  let [next, page] = [after, 0];
  for (; page < SEARCHED_PAGES && jobs.length <= PAGE && (next || !page); page += 1) {
    const answer = await get(path, { state, after: next, limit: SEARCHED_PAGE });
    const row = (job) => Object.entries(job.row ?? {}).map((pair) => pair.join("="));
    jobs.push(...answer.jobs.filter((job) => hasWords(search, job.id, job.name, job.host, job.reason, ...row(job))));
    next = answer.next;
  }
  if (jobs.length > PAGE) next = jobs[PAGE - 1].id;
  return (memory.found = { jobs: jobs.slice(0, PAGE), next, asOf: page > 1 && serverTime(), until: Date.now() + (page - 1) * PAGE_KEPT_MS });
}

// `place` is this page's path: that of all jobs, or of an array.
export async function jobList(visit, place, arrays = {}) {
  const { user, state, after, search } = visit.query;
  const path = place === "jobs" ? place : `${place}/tasks`;
  const { jobs, next, asOf } = await (search ? found(visit, path) : visit.get(path, { state, after, limit: PAGE }));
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
    { class: "card", "data-key": "list" },
    searchBox(place === "jobs" ? "Id, name, host or note" : "Id, name, row, host or note", search),
    asOf && html("p", "quiet", `As of ${moment(asOf)}.`),
    rows.length ? table(headings, rows, jobs.map(({ id }) => id)) : empty(search ? `No job matches${next ? " so far" : ""}.` : "No jobs here."),
    next && html("p", "footnote", link(address(place, { user, state, search, after: next }), search ? "Search further" : "More jobs")),
  );
}
