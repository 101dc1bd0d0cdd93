// The results of a job that is over, each with its download.

import { button } from "./actions.js";
import { html } from "./dom.js";
import { counted, size } from "./format.js";
import { address, card, empty, link, quiet, table, usersText } from "./parts.js";

export async function resultsCard({ get, query, memory }, path, job) {
  const { files, count, next } = (memory.results ??= await get(`/results/${job.id}`, { after: query.beyond }));
  const row = (file) => [
    html("span", "wrapped", usersText(file.path), file.target && quiet(" → ", usersText(file.target))),
    file.size === null ? quiet("link") : size(file.size),
    file.size !== null && button("Download", { action: "result", job: job.id, user: query.user, path: file.path }, `Download ${file.path}`),
  ];
  const fetch = html("code", {}, `tidepool fetch ${job.id}${job.partial ? " --partial" : ""}`);
  return card(
    job.partial ? "Files" : "Results",
    quiet(counted(count, "file")),
    job.partial && html("p", "warn", "It was cut short, so any of these may be torn."),
    files.length ? table(["Path", ">Size", ">"], files.map(row), files.map((file) => file.path)) : empty(count ? "No more files." : "It left no files."),
    next && html("p", "footnote", link(address(path, { ...query, beyond: next }), "More files")),
    count > 1 && html("p", "footnote", fetch, " gets them all."),
  );
}
