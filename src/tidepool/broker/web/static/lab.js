// One lab's hosts.

import { html } from "./dom.js";
import { counted, size } from "./format.js";
import { mark } from "./marks.js";
import { address, empty, heading, link, quiet, table } from "./parts.js";

const PAGE = 200;
const IN_TOUCH = ["ready", "reclaimed", "benched"];

export async function labView({ get, subject: lab, query }) {
  const { hosts, next } = await get("hosts", { lab, after: query.after, limit: PAGE });
  if (!hosts.length) return [heading(lab), empty("No host has joined a lab of this name.")];
  const { campuses } = await get("pool");
  const drained = campuses.flatMap(({ plan }) => plan.drained ?? []);
  const rows = hosts.map((host) => hostRow(host, drained.includes(lab) || drained.includes(host.name)));
  const headings = ["Host", "State", ">Slots in use", ">Cores", ">Memory", ">Disk", "Kind", "Version", "Note"];
  return [
    heading(lab, quiet(`${counted(hosts.length, "host")}${next ? " shown" : ""}, on ${hosts[0].campus}`)),
    html(
      "section",
      "card",
      table(headings, rows, hosts.map(({ name }) => name)),
      next && html("p", "footnote", link(address(`labs/${lab}`, { after: next }), "More hosts")),
    ),
  ];
}

function troubles({ state, reason, address: dialled, damaged, damage, errors }) {
  return [
    reason || (IN_TOUCH.includes(state) && !dialled && "peers cannot dial it, so it holds no copies"),
    damaged > 0 && `its disk has damaged ${damage}${damaged > 1 ? `, and ${damaged - 1} more` : ""}`,
    errors > 0 && `its log has ${counted(errors, "unexpected error")}`,
  ];
}

function hostRow(host, isDrained) {
  const { name, state, offer, room } = host;
  const used = offer && room && IN_TOUCH.includes(state) ? offer.slots - room.slots : null;
  const kind = state === "ready" ? (used ? "busy" : isDrained ? "drained" : "free") : state;
  const note = [isDrained && kind !== "drained" && "drained", ...troubles(host)].filter(Boolean).join("; ");
  const lent = offer && [
    offer.total.cores,
    size(offer.total.memory),
    size(offer.total.disk),
    [offer.architecture, ...offer.labels].join(", "),
    offer.version || "unknown",
  ];
  const slots = used === null ? "–" : `${used} of ${offer.slots}`;
  return [name, [mark(kind), kind], slots, ...(lent ?? Array(5).fill("–")), html("span", "prose", note)];
}
