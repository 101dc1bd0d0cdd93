// The end of a job's committed output, followed by what its runner has written since. Or an earlier part.

import { button } from "./actions.js";
import { html } from "./dom.js";
import { size } from "./format.js";
import { address, card, empty, link, quiet, tabs } from "./parts.js";
import { bytesOf, inLines } from "./text.js";

const SHOWN_BYTES = 64 * 1024;
const STREAMS = ["stdout", "stderr"];
const NOTE = "Text in italics is not committed. If the host is lost, the job writes it anew. Scroll back to pause it.";
const OUT_OF_REACH = "Whatever it has written since its last save is out of reach.";
const UNHEARD = ["restoring", "stranded", "finishing"];
const STOPPED = ["held", "cancelled"];
const DROPPED = "Anything that it wrote after its last save was dropped.";
const NOTHING = { bytes: new Uint8Array(), end: 0 };

export async function outputCard({ get, query, memory }, path, job) {
  const lengthOf = (name) => job.output[STREAMS.indexOf(name)][0];
  const telling = lengthOf("stderr") && (job.state === "failed" || (job.ended_at && !lengthOf("stdout"))) ? "stderr" : "stdout";
  const stream = STREAMS.includes(query.stream) ? query.stream : telling;
  const other = STREAMS.find((name) => name !== stream);
  const choices = STREAMS.map((name) => [name, address(path, { ...query, stream: name, from: null }), name === stream]);
  const paging = (start) => pages(path, { ...query, stream }, job, start, lengthOf(stream));
  const from = /^\d+$/.test(query.from ?? "") ? Number(query.from) : Infinity;
  if (from < lengthOf(stream)) {
    const { bytes } = (memory.earlier ??= await earlier(get, path, stream, from, lengthOf(stream)));
    const text = new TextDecoder().decode(from ? fromACharacter(bytes) : bytes, { stream: true });
    const region = { class: "output earlier", "data-key": `${stream} ${from}`, tabindex: 0, role: "region", "aria-label": stream };
    const place = quiet(`from ${size(from)} of ${size(lengthOf(stream))} committed`);
    return card("Output", [place, tabs("Streams", choices)], html("div", region, html("pre", {}, inLines(text))), paging(from));
  }
  const kept = (memory[stream] = await caughtUp(memory[stream] ?? NOTHING, get, path, stream, lengthOf(stream)));
  const tail = job.state === "running" ? await get(`${path}/tail`, { stream, offset: kept.end }) : null;

  const decoder = new TextDecoder();
  const isCut = kept.end > kept.bytes.length;
  const committed = decoder.decode(isCut ? fromACharacter(kept.bytes) : kept.bytes, { stream: true }); // one may straddle the two
  const gap = tail && tail.offset > kept.end ? `\n[${size(tail.offset - kept.end)} left out]\n` : "";
  const written = bytesOf(tail?.data ?? "");
  if (gap) decoder.decode();
  const live = gap + decoder.decode(gap ? fromACharacter(written) : written, { stream: job.state === "running" });
  const run = [kept.era ?? 0, job.epoch, job.state].join();
  const part = isCut ? `the last ${size(kept.bytes.length)} of ` : "";
  const text = html("pre", {}, html("span", {}, inLines(committed)), live && html("span", "uncommitted", inLines(live)));
  const isOutOfReach = tail ? tail.in_reach === false : UNHEARD.includes(job.state);
  const wasStopped = job.epoch > 0 && STOPPED.includes(job.state);
  const elsewhere = lengthOf(other) ? ` There is ${size(lengthOf(other))} on ${other}.` : "";
  return card(
    "Output",
    [quiet(`${part}${size(kept.end)} committed`), tabs("Streams", choices)],
    committed || live
      ? html("div", { class: "output", "data-key": stream, "data-run": run, tabindex: 0, role: "region", "aria-label": stream }, text)
      : empty(`Nothing ${isOutOfReach || wasStopped ? "is committed " : ""}on ${stream}.${elsewhere}`),
    kept.end > 0 && paging(kept.end - kept.bytes.length),
    isOutOfReach ? html("p", "footnote warn", OUT_OF_REACH) : tail && html("p", "footnote", NOTE),
    wasStopped && html("p", "footnote", DROPPED),
  );
}

function pages(path, query, job, start, length) {
  const to = (text, from) => html("span", { "data-key": text }, link(address(path, { ...query, from }), text));
  const next = start + SHOWN_BYTES;
  return html(
    "nav",
    { class: "pages", "aria-label": "Parts of the output", "data-key": "pages" },
    start > 0 && [to("Start", 0), to("Earlier", Math.max(start - SHOWN_BYTES, 0))],
    query.from != null && [to("Later", next < length ? next : null), to("End", null)],
    button("Download output", { action: "output", job: job.id, user: query.user, stream: query.stream }),
  );
}

// It runs on by up to three bytes, to end any character that the next part will skip.
async function earlier(get, path, stream, from, length) {
  const wanted = Math.min(SHOWN_BYTES + 3, length - from);
  let bytes = new Uint8Array();
  while (bytes.length < wanted) {
    const added = bytesOf((await get(`${path}/output`, { stream, offset: from + bytes.length })).data);
    if (!added.length) break;
    bytes = Uint8Array.from([...bytes, ...added.subarray(0, wanted - bytes.length)]);
  }
  const beyond = bytes.subarray(SHOWN_BYTES);
  return { bytes: bytes.subarray(0, bytes.length - fromACharacter(beyond).length) };
}

// Each byte is fetched once, unless the ledger goes back in time, which begins a new era.
async function caughtUp(kept, get, path, stream, length) {
  if (kept.end === length) return kept;
  const afresh = () => caughtUp(NOTHING, get, path, stream, length);
  if (kept.end > length) return afresh();
  const offset = Math.max(kept.end, length - SHOWN_BYTES);
  const { data, era } = await get(`${path}/output`, { stream, offset });
  if (kept.end && era !== kept.era) return afresh();
  const added = bytesOf(data);
  const before = offset === kept.end ? kept.bytes : [];
  const bytes = Uint8Array.from([...before, ...added.subarray(-SHOWN_BYTES)].slice(-SHOWN_BYTES));
  return { bytes, end: offset + added.length, era };
}

// Skips what is left of a character that was cut.
function fromACharacter(bytes) {
  let start = 0;
  while (start < 3 && (bytes[start] & 0xc0) === 0x80) start += 1;
  return bytes.subarray(start);
}
