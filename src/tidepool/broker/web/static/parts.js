// What the views share.

import { queryString } from "./api.js";
import { html, svg } from "./dom.js";

export const JOB_STATES = {
  running: "good",
  restoring: "warn",
  stranded: "bad",
  finishing: "good",
  queued: "plain",
  held: "warn",
  succeeded: "plain",
  failed: "bad",
  cancelled: "plain",
};

export const address = (path, parameters = {}) => `#/${path}${queryString(parameters)}`;
export const link = (href, ...text) => html("a", { href }, text);
export const quiet = (...text) => html("span", "quiet", text);
export const empty = (text) => html("p", "empty", text);
export const badge = (text, tone) => html("span", `badge ${tone}`, text);
export const stateBadge = (state) => badge(state, JOB_STATES[state]);

// Isolated, so that right-to-left characters in it cannot reorder the text around it.
export const usersText = (text) => text && html("bdi", {}, text);

export const heading = (title, ...aside) => html("div", "heading", html("h1", {}, title), aside);

export const card = (title, aside, ...body) =>
  html("section", { class: "card", "data-key": title }, html("div", "heading", html("h2", {}, title), aside), body);

export const tabs = (label, choices) =>
  html(
    "nav",
    { class: "tabs", "aria-label": label, "data-key": label },
    choices.map(([text, href, chosen]) => html("a", { href, "data-key": href, "aria-current": chosen && "true" }, text)),
  );

export const searchBox = (label, words) =>
  html(
    "form",
    { role: "search", class: "row search", "data-key": "search" },
    html("input", { type: "search", name: "words", value: words, placeholder: label, "aria-label": label }),
    html("button", {}, "Search"),
  );

// Whether the texts have each of the words, in any case.
export function hasWords(words, ...texts) {
  const all = texts.filter(Boolean).join(" ").toLowerCase();
  return (words ?? "").toLowerCase().split(/\s+/).every((word) => all.includes(word));
}

export const figure = (label, value, detail) =>
  html("div", {}, html("dt", {}, label), html("dd", "value", value), html("dd", "quiet", detail));

// A heading that starts with ">" is that of a column of numbers. `keys` name the rows, if they come and go.
export function table(headings, rows, keys = []) {
  const align = (column) => ({ class: headings[column].startsWith(">") && "number" });
  const head = headings.map((text, column) => html("th", align(column), text.replace(">", "")));
  const cell = (content, column) => html("td", { ...align(column), "data-label": head[column].textContent }, content);
  const body = rows.map((row, index) => html("tr", { "data-key": keys[index] }, row.map(cell)));
  return html("div", "scroll", html("table", {}, html("thead", {}, html("tr", {}, head)), html("tbody", {}, body)));
}

// Always beside the same figure in words. `goal` is drawn as a tick.
export function meter(share, { goal, tone = "" } = {}) {
  const along = (part) => `${Math.min(100, part * 100).toFixed(1)}%`;
  return svg(
    "svg",
    { class: `meter ${tone}`, "aria-hidden": "true" },
    svg("rect", { class: "track", y: 3, width: "100%", height: 4, rx: 2 }),
    svg("rect", { class: "level", y: 3, width: along(share), height: 4, rx: 2 }),
    goal != null && svg("line", { x1: along(goal), x2: along(goal), y1: 0, y2: 10 }),
  );
}
