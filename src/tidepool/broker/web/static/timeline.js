// A job's instances on one time axis, with the checkpoints that each resumed from and saved.

import { serverTime } from "./api.js";
import { html, svg } from "./dom.js";
import { counted, duration, moment } from "./format.js";
import { card, empty, quiet, usersText } from "./parts.js";

export function timelineCard(job, { submitted_at: start, instances }) {
  if (!instances.length) return card("Timeline", null, empty("It has not started."));
  const end = Math.max(job.ended_at ?? serverTime(), job.saved_at ?? 0, instances.at(-1).started_at);
  const along = (time) => `${((100 * Math.max(0, time - start)) / (end - start || 1)).toFixed(2)}%`;
  const rows = instances.map((instance) => {
    const last = lastSaveOf(instance, job);
    return html(
      "li",
      {},
      html("div", {}, html("b", {}, instance.host), html("br", {}), quiet(`epoch ${instance.epoch}, ${instance.lab}`)),
      html("div", {}, bar(instance, last, job, along, end), story(instance, last, job, end)),
    );
  });
  return card(
    "Timeline",
    quiet(`${counted(instances.length, "instance")} in ${duration(end - start)}`),
    html("ol", "timeline", rows),
    html("p", "axis", html("span", {}, `submitted ${moment(start)}`), job.ended_at ? moment(end) : "now"),
    html("p", "footnote", "▶ restored from a checkpoint   ◆ the latest save"),
  );
}

// The number of the last checkpoint that an instance saved, or null. Lower ones may have been only drafts.
function lastSaveOf({ on_trial: onTrial, resumed_from: origin, ended_at: ended, saved_checkpoint: atEnd }, job) {
  const last = ended === null ? job.saved_checkpoint : atEnd;
  return onTrial || last <= origin ? null : last;
}

function bar(instance, last, job, along, end) {
  const until = instance.stopped_at ?? instance.ended_at ?? instance.lost_at ?? end;
  const [from, to] = [along(instance.started_at), along(until)];
  const pin = (x, d) => svg("svg", { x, y: 9 }, svg("path", { d }));
  const kind = instance.on_trial ? "trial" : (instance.ended_at ?? instance.lost_at) ? "closed" : "open";
  return svg(
    "svg",
    { class: "span", "aria-hidden": "true" },
    svg("line", { class: "rail", x1: 0, x2: "100%", y1: 9, y2: 9 }),
    svg("line", { class: kind, x1: from, x2: to, y1: 9, y2: 9 }),
    Boolean(instance.resumed_from || job.source) && pin(from, "M-3-8l13 8l-13 8z"),
    last === job.saved_checkpoint && pin(along(job.saved_at), "M0-8l8 8l-8 8l-8-8z"),
  );
}

function story(instance, last, { source }, end) {
  const { resumed_from: origin, started_at: started, ended_at: ended, lost_at: lost } = instance;
  const ran = instance.ran_seconds ?? Math.max(0, (instance.stopped_at ?? ended) - started);
  const first = source ? `Restored from checkpoint ${source.checkpoint} of job ${source.job}` : "Started";
  const kind = instance.from_draft ? "draft" : "checkpoint";
  const beginning = origin ? `Restored from ${kind} ${origin}` : first;
  return html(
    "p",
    {},
    `${beginning}${instance.on_trial ? " on trial" : ""}, ${moment(started)}. `,
    last && `It last saved checkpoint ${last}. `,
    ended === null
      ? lost
        ? `Its host was lost after ${duration(Math.max(0, lost - started))}.`
        : `On this host for ${duration(end - started)} so far.`
      : [`Ended after ${duration(ran)}`, instance.ended && [": ", usersText(instance.ended)]],
  );
}
