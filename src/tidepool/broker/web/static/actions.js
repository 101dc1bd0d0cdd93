// What buttons do. An update keeps old elements, so a button carries its order as data, and has no listener.

import { PASSING, Refusal, change, download, reader } from "./api.js";
import { html } from "./dom.js";
import { counted, size } from "./format.js";
import { bytesOf } from "./text.js";

const MAX_OUTPUT_BYTES = 2 ** 31;
const RAISES = [2, 1.5, 1.25, 1.1]; // the first that the pool accepts is taken
const LOOK_MS = 500;
const ACTIVE = ["queued", "running", "restoring", "stranded", "finishing"];

export const button = (text, order, label) =>
  html("button", { type: "button", "data-key": order.action, "data-order": JSON.stringify(order), "aria-label": label }, text);

export function controls({ id: job, state, counts, needs, reason_code: why }, user) {
  const has = (states) => states.some((each) => (counts ? counts[each] : state === each));
  const noun = counts ? "array" : "job";
  const limit = !counts && { memory_limit: "memory", disk_limit: "disk" }[why];
  return html(
    "div",
    { class: "controls", "data-key": "controls" },
    has(ACTIVE) && button("Hold", { action: "hold", job, user }),
    has(["held"]) && limit && button(`Release with up to ${size(2 * needs[limit])} of ${limit}`, { action: "raise", job, user, limit, now: needs[limit] }),
    has(["held"]) && button("Release", { action: "release", job, user }),
    has([...ACTIVE, "held"]) && button(`Cancel ${noun}`, { action: "cancel", job, user, noun }),
  );
}

const outcome = (job, { jobs }, done) => `${job}: ${jobs ? counted(jobs, "job") : "no job"} ${done}.`;

// Each gives the words for what it has done, if that needs any.
const ACTIONS = {
  hold,
  raise,
  release: async ({ job, user }) => outcome(job, await change(`jobs/${job}/release`, {}, user), "released"),
  cancel: async ({ job, user, noun }) =>
    confirm(`Cancel ${noun} ${job} for good?`) ? outcome(job, await change(`jobs/${job}/cancel`, {}, user), "cancelled") : "",
  result: async ({ job, user, path }, signal) =>
    save(await download(`/results/${job}/file`, { path }, user, signal), path.split("/").at(-1), signal),
  output: async ({ job, user, stream }, signal) => save(await wholeOutput(job, user, stream, signal), `${job}.${stream}.txt`, signal),
};

// `tell` is for words before it has ended.
export const carryOut = (order, signal, tell) => ACTIONS[order.action](order, signal, tell);

// A job is held even if it cannot be saved.
async function hold({ job, user }, signal, tell) {
  const asked = await change(`jobs/${job}/save`, { then_hold: true }, user);
  let now = asked;
  if (now.pending) tell(outcome(job, asked, "to be saved and held. If a save fails, the work since the last one is lost"));
  while (now.pending && !signal.aborted) {
    await new Promise((resolve) => setTimeout(resolve, LOOK_MS));
    now = await reader(signal, user)(`jobs/${job}/save`).catch((error) => {
      if (!PASSING.includes(error.code)) throw error;
      return now;
    });
  }
  const unsaved = (now.failed ?? 0) + Math.max(0, (now.stopped ?? 0) - (asked.stopped ?? 0));
  return unsaved ? outcome(job, { jobs: unsaved }, "could not be saved, and went back to the last save") : outcome(job, asked, asked.pending ? "saved and held, or ended first" : "held");
}

async function raise({ job, user, limit, now }) {
  for (const factor of RAISES) {
    const more = Math.ceil((factor * now) / 2 ** 20) * 2 ** 20;
    try {
      return outcome(job, await change(`jobs/${job}/release`, { [limit]: more }, user), `released with ${size(more)} of ${limit}`);
    } catch (error) {
      if (PASSING.includes(error.code) || factor === RAISES.at(-1)) throw error;
    }
  }
}

async function wholeOutput(job, user, stream, signal) {
  const get = reader(signal, user);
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
function save(content, name, signal) {
  signal.throwIfAborted();
  const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  html("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
  return "";
}
