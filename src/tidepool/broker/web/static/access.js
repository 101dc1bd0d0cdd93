// For administrators: the audit log, and the tokens that exist.

import { html } from "./dom.js";
import { counted, moment } from "./format.js";
import { address, badge, card, empty, heading, link, quiet, table, tabs, usersText } from "./parts.js";

const KINDS = { Users: "user", Groups: "group", Tokens: "token", Nodes: "node", Jobs: "job", Pool: "pool" };
const SHOWN_TOKENS = 1000;

export async function accessView({ get, subject, query }) {
  const parts = [
    ["Audit log", address("access"), !subject],
    ["Tokens", address("access/tokens"), Boolean(subject)],
  ];
  return [heading("Access", tabs("Parts", parts)), await (subject ? tokensCard(get) : auditCard(get, query))];
}

async function auditCard(get, { action, about, after }) {
  const { entries, next } = await get("audit", { action, user: about, after });
  const named = (name) => name && link(address("access", { action, about: name }), name);
  const row = (each) => [
    moment(each.at),
    named(each.actor),
    each.action,
    usersText(each.subject),
    named(each.user),
    usersText(each.detail),
  ];
  const kinds = Object.entries(KINDS).map(([text, kind]) => [text, address("access", { action: kind, about }), kind === action]);
  return card(
    about ? `By or about ${about}` : "Who did what",
    tabs("Kinds", [["All", address("access", { about }), !action], ...kinds]),
    entries.length
      ? table(["Time", "Actor", "Action", "Subject", "User", "Detail"], entries.map(row), entries.map(({ number }) => number))
      : empty("Nothing has been recorded."),
    next != null && html("p", "footnote", link(address("access", { action, about, after: next }), "Earlier entries")),
  );
}

async function tokensCard(get) {
  const { tokens } = await get("tokens");
  const soonest = tokens.toSorted((a, b) => (a.expires_at ?? Infinity) - (b.expires_at ?? Infinity) || 0).slice(0, SHOWN_TOKENS);
  const row = (each) => [
    html("code", {}, each.id),
    each.kind,
    each.user ?? each.lab ?? each.campus,
    badge(each.state, each.state === "valid" ? "good" : "plain"),
    each.issued_by ?? quiet("–"),
    each.expires_at ? new Date(each.expires_at * 1000).toLocaleDateString(undefined, { dateStyle: "medium" }) : "never",
  ];
  return card(
    "Tokens",
    quiet(counted(tokens.length, "token")),
    table(["Id", "Kind", "For", "State", "Issued by", "Expires"], soonest.map(row), soonest.map(({ id }) => id)),
    html("p", "footnote", "Those that expire soonest come first. Revoke one with ", html("code", {}, "tidepool token revoke ID"), "."),
  );
}
