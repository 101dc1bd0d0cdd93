// What buttons do. An update keeps old elements, so a button carries its order as data, and has no listener.

import { Refusal, change, download, reader } from "./api.js";
import { html } from "./dom.js";
import { counted, size } from "./format.js";
import { bytesOf } from "./text.js";

const MAX_OUTPUT_BYTES = 2 ** 31;
const ACTIVE = ["queued", "running", "restoring", "stranded", "finishing"];

export const button = (text, order, label) =>
  html("button", { type: "button", "data-key": order.action, "data-order": JSON.stringify(order), "aria-label": label }, text);

export function controls({ id: job, state, counts, needs, reason_code: why }, user) {
  const has = (states) => states.some((each) => (counts ? counts[each] : state === each));
  const noun = counts ? "array" : "job";
  const limit = !counts && { memory_limit: "memory", disk_limit: "disk" }[why];
  const limits = limit ? { [limit]: 2 * needs[limit] } : {};
  const release = limit ? `Release with ${size(limits[limit])} of ${limit}` : "Release";
  return html(
    "div",
    { class: "controls", "data-key": "controls" },
    has(ACTIVE) && button("Hold", { action: "hold", job, user }),
    has(["held"]) && button(release, { action: "release", job, user, limits }),
    has([...ACTIVE, "held"]) && button(`Cancel ${noun}`, { action: "cancel", job, user, noun }),
  );
}

const outcome = (job, { jobs }, done) => `${job}: ${jobs ? counted(jobs, "job") : "no job"} ${done}.`;

// Each gives the words for what it has done, if that needs any.
const ACTIONS = {
  hold: async ({ job, user }) =>
    outcome(job, await change(`jobs/${job}/save`, { then_hold: true }, user), "to be held once saved"),
  release: async ({ job, user, limits }) => outcome(job, await change(`jobs/${job}/release`, limits, user), "released"),
  cancel: async ({ job, user, noun }) =>
    confirm(`Cancel ${noun} ${job} for good?`) ? outcome(job, await change(`jobs/${job}/cancel`, {}, user), "cancelled") : "",
  result: async ({ job, user, path }) => save(await download(`/results/${job}/file`, { path }, user), path.split("/").at(-1)),
  output: async ({ job, user, stream }) => save(await wholeOutput(job, user, stream), `${job}.${stream}.txt`),
};

export const carryOut = (order) => ACTIONS[order.action](order);

async function wholeOutput(job, user, stream) {
  const get = reader(new AbortController().signal, user);
  const read = (offset) => get(`jobs/${job}/output`, { stream, offset });
  const refuse = (message) => new Refusal({ code: "conflict", message });
  const first = await read(0);
  if (first.length > MAX_OUTPUT_BYTES) throw refuse(`That is too long for a browser. Use \`tidepool logs ${job}\`.`);
  let whole = new Blob([bytesOf(first.data)]);
  while (whole.size < first.length) {
    const { data, era } = await read(whole.size);
    if (era !== first.era || !data) throw refuse("The pool went back to an earlier state. Download it again.");
    whole = new Blob([whole, bytesOf(data)]);
  }
  return whole;
}

// As plain bytes, or a job's file could be opened as a page of ours.
function save(content, name) {
  const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  html("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  return "";
}
