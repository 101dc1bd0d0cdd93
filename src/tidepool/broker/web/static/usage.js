// The hours that users and groups ran, beside those that campuses and labs lent.

import { html } from "./dom.js";
import { hours, percent } from "./format.js";
import { address, card, empty, heading, link, meter, quiet, table, tabs, usersText } from "./parts.js";

const MONTHS_OFFERED = 12;

export async function usageView({ get, query: { month } }) {
  const { months, users, groups = [], campuses, labs } = await get("usage", { first: month, last: month });
  const choices = months.slice(-MONTHS_OFFERED).map((each) => [each, address("usage", { month: each }), each === month]);
  const slots = [">Slot-hours lent", ">Used", "Share used"];
  const ran = ["Campus", ">Slot-hours", ">Core-hours"];
  const ranBy = (who, row) => [who, row.campus, hours(row.slot_seconds), hours(row.core_seconds)];
  const groupRow = (row) => ranBy(usersText(row.group) || quiet("No group"), row);
  const labRow = (row) => [link(address(`labs/${row.lab}`), row.lab), row.campus, hours(row.lent_host_seconds)];
  return [
    heading("Usage", tabs("Months", [["All", address("usage"), !month], ...choices])),
    html(
      "div",
      "stack usage",
      groups.some(({ group }) => group) && section("Groups", ["Group", ...ran], groups.map(groupRow)),
      section("Users", ["User", ...ran], users.map((row) => ranBy(row.user, row))),
      section("Campuses", ["Campus", ...slots], campuses.map((row) => [row.campus, ...lentAndUsed(row)])),
      section(
        "Labs",
        ["Lab", "Campus", ">Host-hours lent", ...slots],
        labs.map((row) => [...labRow(row), ...lentAndUsed(row)]),
      ),
    ),
  ];
}

const section = (title, headings, rows) =>
  card(title, null, rows.length ? table(headings, rows) : empty("Nothing has been recorded."));

const lentAndUsed = ({ lent_slot_seconds: lent, used_slot_seconds: used }) => [
  hours(lent),
  hours(used),
  lent ? html("span", "share", meter(used / lent), percent(used / lent)) : quiet("–"),
];
