// The pool at a glance.

import { html } from "./dom.js";
import { count, counted, duration, percent, rate, size, sum } from "./format.js";
import { hostGrid, legend, lettersOf, tally } from "./marks.js";
import { address, badge, card, empty, figure, link, meter, quiet, table, usersText } from "./parts.js";

const FULL = 0.9; // of a link's budget
const PROTECTIONS = {
  two_labs: ["Saved in two labs", "two labs", "good"],
  unsaved: ["Not saved yet", "not saved", "plain"],
  one_lab: ["One lab in reach", "one lab", "warn"],
  no_lab: ["No copy in reach", "no copy", "bad"],
};

export async function poolView({ get }) {
  const overview = await get("overview");
  const { labs, pool, absent_servers: absent = [] } = overview;
  const hosts = tally(labs.map(lettersOf).join(""));
  const campuses = pool.campuses.map((campus) => campusCard(campus, labs.filter((l) => l.campus === campus.name)));
  return [
    html("h1", "unseen", "Pool"),
    pool.warning && html("p", "card warn", pool.warning),
    absent.length > 0 && html("p", "card warn", `Out of touch: ${counted(absent.length, "server")}, ${absent.join(", ")}.`),
    figures(overview, hosts),
    html(
      "div",
      "columns",
      html("div", "stack aside", checkpointsCard(overview), queueCard(overview)),
      html("div", "stack", legend(hosts), campuses),
    ),
  ];
}

function figures({ pool, labs, exposure }, hosts) {
  const total = (field) => sum(pool.campuses.map((campus) => campus[field]));
  const { running, restoring, stranded, queued } = pool.jobs;
  const leaving = sum(labs.map(({ hosts: letters, drained = [] }) => drained.filter((at) => "JF".includes(letters[at])).length));
  const enrolled = sum(Object.values(hosts)) - hosts.R;
  return html(
    "dl",
    "figures card",
    figure("Hosts ready", count(hosts.J + hosts.F + hosts.D), [`of ${count(enrolled)} in ${counted(labs.length, "lab")}`, leaving > 0 && `; ${count(leaving)} drained`]),
    figure("Slots in use", count(total("busy_slots")), `of ${count(total("slots"))}`),
    figure("Running", count(running), `${count(restoring)} restoring, ${count(stranded)} stranded`),
    figure("Queued", count(queued), `${counted(pool.users_waiting, "user")} waiting`),
    figure(
      "Unsaved work",
      duration(exposure.at_risk_seconds),
      `at most ${duration(exposure.most_at_risk_seconds)} a job`,
    ),
  );
}

function campusCard(campus, labs) {
  const { name, plan, controller, network, link_use: use, waiting_restores: restores } = campus;
  const summary = controller
    ? quiet(`${count(campus.busy_slots)} of ${counted(campus.slots, "slot")} in use`)
    : badge("no site controller", "bad");
  const budget = `of its ${rate(plan.uplink * plan.share)} budget`;
  const slow = new Set([...Object.keys(network.slow), ...network.flapping]);
  const loads = new Map(Object.entries(use));
  const tile = (lab) => labTile(lab, loads.get(lab.name), plan, Object.hasOwn(network.relayed, lab.name));
  return card(
    name,
    [
      summary,
      restores > 0 && badge(`${counted(restores, "restore")} waiting`, "warn"),
      slow.size > 0 && badge(counted(slow.size, "slow host"), "warn"),
      html("span", "uplink", linkLoad("Uplink", loads.get(name)), quiet(budget)),
    ],
    labs.length ? html("div", "labs", labs.map(tile)) : empty("No host has joined."),
  );
}

const labTile = (lab, use, { drained }, isRelayed) =>
  html(
    "a",
    { class: "lab", "data-key": lab.name, href: address(`labs/${lab.name}`) },
    html("span", "name", lab.name),
    hostGrid(lettersOf(lab)),
    html("span", "load", drained.includes(lab.name) ? badge("drained", "warn") : linkLoad(isRelayed ? "relayed" : "link", use)),
  );

function linkLoad(label, use) {
  if (use === undefined) return quiet(`${label}: no reading`);
  const tone = use >= FULL ? "warn" : "";
  return [quiet(label), meter(use, { tone }), html("span", `reading ${tone}`, percent(use))];
}

function checkpointsCard({ exposure, risks, more_risks: more, you }) {
  const started = sum(Object.values(exposure.jobs));
  const tallies = Object.entries(PROTECTIONS).map(([protection, [label, , tone]]) => {
    const jobs = exposure.jobs[protection];
    return html("li", {}, html("span", {}, label), meter(jobs / (started || 1), { tone }), html("b", {}, count(jobs)));
  });
  const rows = risks.map(({ job, user, name, protection, at_risk_seconds: seconds }) => [
    html("span", "clipped", link(address(`jobs/${job}`, asUser(user, you)), job), " ", quiet(usersText(name))),
    badge(...PROTECTIONS[protection].slice(1)),
    seconds ? duration(seconds) : "–",
  ]);
  return card(
    "Checkpoints",
    quiet(counted(started, "started job")),
    html("ul", "tallies", tallies),
    rows.length
      ? table([you.admin ? "Most at risk" : "Yours at risk", "Copies", ">Unsaved"], rows, risks.map(({ job }) => job))
      : empty(`No job${you.admin ? "" : " of yours"} lacks copies, or has an hour of unsaved work.`),
    more > 0 && html("p", "footnote", `And ${count(more)} more at risk. `, link(address("jobs"), you.admin ? "Each user's list" : "Your list"), " gives unsaved work."),
  );
}

function queueCard({ you, shares, active_users: users, active_shares: allShares, active_slots: allSlots }) {
  const row = (who, { shares: held, slots, fair_part: goal }, queued) => [
    who,
    count(held),
    html("span", "share", meter(slots / (allSlots || 1), { goal }), count(slots)),
    queued,
  ];
  const rows = shares.map((share) =>
    row(
      html("span", "wrapped", link(address("jobs", asUser(share.user, you)), share.user), share.group && quiet(" ", usersText(share.group))),
      share,
      count(share.queued),
    ),
  );
  if (users > shares.length) {
    const rest = (all, field) => all - sum(shares.map((share) => share[field]));
    const others = { shares: rest(allShares, "shares"), slots: rest(allSlots, "slots"), fair_part: rest(1, "fair_part") };
    rows.push(row(quiet(counted(users - shares.length, "other")), others, "–"));
  }
  const names = shares.map(({ user }) => user);
  return card(
    "Queue and shares",
    quiet(counted(users, "active user")),
    rows.length ? table(["User", ">Shares", "Slots", ">Queued"], rows, names) : empty("Nothing is running or queued."),
    html(
      "p",
      "footnote",
      rows.length > 0 && "A tick marks a fair share. ",
      `You are ${you.name}, with ${size(you.used)} of ${size(you.quota)} stored.`,
    ),
  );
}

const asUser = (user, you) => (user === you.name ? {} : { user });
