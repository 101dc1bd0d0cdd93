// Hosts as marks. Each state has a shape of its own, so that none depends on colour.

import { html, svg } from "./dom.js";
import { count } from "./format.js";

const COLUMNS = 20;
const PITCH = 10;

// By the letters of /v1/overview, and D. Each shape is a path from the corner of an 8 by 8 box.
export const KINDS = {
  J: { name: "busy", shape: "h8v8h-8z" },
  F: { name: "free", shape: "h8v8h-8zm1.2 1.2v5.6h5.6v-5.6z" },
  D: { name: "drained", shape: "h8v2h-8zm0 6h8v2h-8z" },
  O: { name: "reclaimed", shape: "m4 0l4 4l-4 4l-4-4z" },
  S: { name: "silent", shape: "m4 0l4.4 8h-8.8z" },
  B: { name: "benched", shape: "m1.2 0l6.8 6.8l-1.2 1.2l-6.8-6.8zm5.6 0l1.2 1.2l-6.8 6.8l-1.2-1.2z" },
  A: { name: "away", shape: "m2.5 4a1.5 1.5 0 1 0 3 0a1.5 1.5 0 1 0-3 0z" },
  R: { name: "revoked", shape: "m0 3.2h8v1.6h-8z" },
};

// A drained host is not free, though it has no job.
export function lettersOf({ hosts, drained = [] }) {
  const letters = [...hosts];
  for (const index of drained) if (letters[index] === "F") letters[index] = "D";
  return letters.join("");
}

export function tally(letters) {
  const counts = Object.fromEntries(Object.keys(KINDS).map((letter) => [letter, 0]));
  for (const letter of letters) counts[letter] += 1;
  return counts;
}

// One path a state, not one element a host, so a lab costs the same however large it is.
export function hostGrid(letters) {
  const paths = {};
  [...letters].forEach((letter, index) => {
    const corner = `M${(index % COLUMNS) * PITCH + 1} ${Math.floor(index / COLUMNS) * PITCH + 1}`;
    (paths[letter] ??= []).push(corner + KINDS[letter].shape);
  });
  const present = Object.entries(tally(letters)).filter(([, number]) => number);
  return svg(
    "svg",
    {
      class: "hosts",
      viewBox: `0 0 ${COLUMNS * PITCH} ${Math.ceil(letters.length / COLUMNS) * PITCH}`,
      role: "img",
      "aria-label": present.map(([letter, number]) => `${number} ${KINDS[letter].name}`).join(", "),
    },
    present.map(([letter]) => svg("path", { class: KINDS[letter].name, d: paths[letter].join("") })),
  );
}

export function mark(name) {
  const { shape } = Object.values(KINDS).find((kind) => kind.name === name);
  const path = svg("path", { class: name, d: `M1 1${shape}` });
  return svg("svg", { class: "mark", viewBox: "0 0 10 10", "aria-hidden": "true" }, path);
}

export const legend = (counts) =>
  html(
    "ul",
    { class: "legend", "aria-label": "Hosts by state" },
    Object.entries(KINDS).map(([letter, { name }]) =>
      html("li", {}, mark(name), html("b", {}, count(counts[letter])), ` ${name}`),
    ),
  );
