// For administrators: the audit log, and the tokens that exist.

import { html } from "./dom.js";
import { count, counted, moment, size, sum } from "./format.js";
import { address, badge, card, empty, hasWords, heading, link, quiet, searchBox, table, tabs, usersText } from "./parts.js";

const KINDS = { Users: "user", Groups: "group", Tokens: "token", Nodes: "node", Jobs: "job", Pool: "pool" };
const SHOWN_USERS = 200;
const SHOWN_TOKENS = 1000;

export async function accessView({ get, subject, query }) {
  const parts = [
    ["Audit log", address("access"), !subject],
    ["Users", address("access/users"), subject === "users"],
    ["Tokens", address("access/tokens"), subject === "tokens"],
  ];
  const part = subject === "users" ? usersCard : subject ? tokensCard : auditCard;
  return [heading("Access", tabs("Parts", parts)), await part(get, query)];
}

async function usersCard(get, { search }) {
  const users = (await get("users")).users.filter(({ name, group }) => hasWords(search, name, group));
  const shown = users.slice(0, SHOWN_USERS);
  const row = (each) => [
    html("span", "wrapped", link(address("jobs", { user: each.name }), each.name), each.admin && [" ", badge("administrator", "plain")]),
    usersText(each.group),
    count(sum(Object.values(each.jobs))),
    `${size(each.used)} of ${size(each.quota)}`,
  ];
  return card(
    "Users",
    quiet(shown.length < users.length && `the first ${shown.length} of `, counted(users.length, "user")),
    searchBox("Name or group", search),
    shown.length ? table(["User", "Group", ">Jobs", ">Storage"], shown.map(row), shown.map(({ name }) => name)) : empty("No user matches."),
  );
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
