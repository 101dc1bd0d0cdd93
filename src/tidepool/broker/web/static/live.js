// A running job's processes and files, as its host sees them now.

import { html } from "./dom.js";
import { count, duration, moment, size } from "./format.js";
import { address, card, empty, link, quiet, table, usersText } from "./parts.js";
import { bytesOf, inLines } from "./text.js";

const SHOWN_ROWS = 100;
const SHOWN_LINES = 200;
const LATEST_TIME = 8e12; // that a Date can hold, and a job may give its files any

export async function processesCard({ get }, path) {
  const { processes } = await get(`${path}/processes`);
  const shown = processes.toSorted((a, b) => b.cpu_seconds - a.cpu_seconds).slice(0, SHOWN_ROWS).sort((a, b) => a.pid - b.pid);
  const row = (each) => [
    each.pid,
    each.state,
    each.cores_in_use.toFixed(2),
    size(each.memory),
    duration(each.cpu_seconds),
    html("code", "prose", usersText(each.command.join(" "))),
  ];
  return card(
    "Processes",
    shown.length < processes.length && quiet(`the busiest ${shown.length} of ${count(processes.length)}`),
    table(["PID", "State", ">Cores", ">Memory", ">CPU time", "Command"], shown.map(row), shown.map(({ pid }) => pid)),
  );
}

// The address has the `folder`, and any `file` in it.
export async function filesCard({ get, query }, path) {
  const names = query.folder ? query.folder.split("/") : [];
  const to = (folder, more) => address(path, { ...query, folder: folder.join("/") || null, file: null, past: null, ...more });
  const way = [link(to([]), "its directory"), names.map((name, at) => [" / ", link(to(names.slice(0, at + 1)), usersText(name))])];
  const body = query.file
    ? endOfFile(get, path, [...names, query.file].join("/"))
    : listing(get, path, names, query.past, to);
  const aside = quiet(way, query.file && [" / ", usersText(query.file)]);
  return card("Files", aside, await body.catch((error) => empty(error.message)));
}

async function listing(get, path, names, after, to) {
  const { entries, next } = await get(`${path}/folder`, { path: names.join("/") || ".", after });
  const [only] = entries;
  if (names.length && only?.name === names.join("/") && entries.length === 1) {
    const end = await endOfFile(get, path, only.name).catch(() => null); // a link may have led to a file
    if (end) return end;
  }
  const shown = entries.slice(0, SHOWN_ROWS);
  const opening = ({ name, kind }) => (kind === "file" ? to(names, { file: name }) : to([...names, name]));
  const row = (each) => [
    html(
      "span",
      "wrapped",
      ["file", "folder", "link"].includes(each.kind) ? link(opening(each), usersText(each.name)) : usersText(each.name),
      each.kind === "folder" && "/",
      each.target && quiet(" → ", usersText(each.target)),
    ),
    each.kind === "file" ? size(each.size) : quiet(each.kind),
    Math.abs(each.modified_at) < LATEST_TIME && moment(each.modified_at),
  ];
  const hasMore = next || shown.length < entries.length;
  return [
    shown.length ? table(["Name", ">Size", ">Changed"], shown.map(row), shown.map(({ name }) => name)) : empty("No files here."),
    hasMore && html("p", "footnote", link(to(names, { past: shown.at(-1)?.name ?? next }), "More files")),
  ];
}

async function endOfFile(get, path, file) {
  let part = await get(`${path}/file`, { path: file, lines: SHOWN_LINES });
  const length = bytesOf(part.data).length;
  if (part.offset + length < part.size) part = await get(`${path}/file`, { path: file, offset: part.size - length });
  const text = inLines(new TextDecoder().decode(bytesOf(part.data)));
  const region = { class: "output", "data-key": file, "data-run": part.epoch, tabindex: 0, role: "region", "aria-label": file };
  return [
    text ? html("div", region, html("pre", {}, text)) : empty("It is empty."),
    html("p", "footnote", `${part.offset ? "The end" : "All"} of ${size(part.size)}, as it is now. If the host is lost, the job writes it anew.`),
  ];
}
