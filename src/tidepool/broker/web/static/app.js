// Signs in, and keeps the view that the address names up to date.

import { accessView } from "./access.js";
import { carryOut } from "./actions.js";
import { PASSING, Refusal, reader, session, tokenIn } from "./api.js";
import { html, patchChildren } from "./dom.js";
import { jobView } from "./job.js";
import { jobsView } from "./jobs.js";
import { labView } from "./lab.js";
import { address } from "./parts.js";
import { poolView } from "./pool.js";
import { usageView } from "./usage.js";

const REFRESH_MS = 2000;
const LATE_MS = 1000;
const CARDS = { '[data-key="Files"]': ["folder", "file", "past"], '[data-key="Results"], [data-key="Files"]': ["beyond"] }; // and what they follow
const MAX_CLIENT_FILE_BYTES = 64 * 1024;

const element = (id) => document.getElementById(id);
let current = new AbortController();
const pressed = new Set();
let paused = false;
let refreshNow = () => {};
let cardToShow; // whose content a link has replaced
let placeToRestore = null; // of the reader in this entry of the history, until its view has been drawn

function place(hash = location.hash) {
  const [path, search] = hash.replace(/^#\/?/, "").split("?");
  const [section, subject] = path.split("/");
  const query = Object.fromEntries(new URLSearchParams(search));
  if (section === "jobs") return { view: subject ? jobView : jobsView, tab: "to-jobs", subject, query };
  if (section === "access") return { view: accessView, tab: "to-access", subject, query };
  if (section === "usage") return { view: usageView, tab: "to-usage", query };
  return { view: section === "labs" && subject ? labView : poolView, tab: "to-pool", subject, query };
}

function restart() {
  current.abort();
  current = new AbortController();
}

// A tab changes only a part of its view, which stays where it is meanwhile.
function followLink({ oldURL, newURL }) {
  const [from, to] = [oldURL, newURL].map((url) => place(new URL(url).hash));
  const isTab = ["view", "subject"].every((part) => from[part] === to[part]) &&
    ["after", "user"].every((part) => from.query[part] === to.query[part]);
  if (!isTab || !session.isOpen()) return show();
  restart();
  setPaused(false);
  const main = element("main");
  main.style.minHeight = `${scrollY + innerHeight - main.offsetTop}px`; // in case the new part is shorter
  cardToShow = Object.keys(CARDS).find((card) => CARDS[card].some((part) => from.query[part] !== to.query[part]));
  follow(to, current.signal);
}

function show(problem = "") {
  restart();
  element("main").style.minHeight = "";
  placeToRestore = history.state ?? { top: 0 };
  tell("");
  const signedIn = session.isOpen();
  element("sign-in").hidden = signedIn;
  element("sections").hidden = element("session").hidden = !signedIn;
  element("view").replaceChildren();
  setPaused(false);
  report("Loading", problem);
  element(signedIn ? "main" : "token").focus({ preventScroll: true });
  if (!signedIn) element("to-access").hidden = true;
  else Promise.all([follow(place(), current.signal), offerAccess(current.signal)]);
}

// The view says what is wrong if this fails.
async function offerAccess(signal) {
  const you = await reader(signal)("me").catch(() => null);
  if (you) element("to-access").hidden = !you.admin;
}

// `memory` is the view's own, for as long as the address stays the same.
async function follow({ view, tab, subject, query }, signal) {
  for (const link of element("sections").children) link.ariaCurrent = link.id === tab ? "page" : null;
  const visit = { get: reader(signal, query.user), subject, query, memory: {} };
  do {
    if (!paused && !document.hidden) await refresh(view, visit, signal);
    if (signal.aborted) return;
    await new Promise((resolve) => setTimeout((refreshNow = resolve), REFRESH_MS));
  } while (!signal.aborted);
}

async function refresh(view, visit, signal) {
  // A frozen broker refuses nothing, so a request to it fails only at its deadline.
  const late = setTimeout(() => element("pulse").textContent === "Live" && !signal.aborted && report("Waiting"), LATE_MS);
  try {
    const content = await view(visit);
    if (signal.aborted || paused) return;
    patchChildren(element("view"), html("div", {}, content));
    document.title = `${element("view").querySelector("h1").textContent} · Tidepool`;
    report("Live");
    restorePlace();
    showCard();
  } catch (error) {
    if (!signal.aborted) explain(error);
  } finally {
    clearTimeout(late);
  }
}

function notePlace(link = history.state?.link) {
  if (!placeToRestore) history.replaceState({ top: scrollY, link }, "");
}

function restorePlace() {
  if (!placeToRestore) return;
  const { top, link } = placeToRestore;
  placeToRestore = null;
  scrollTo(0, top);
  [...element("view").querySelectorAll("a")].find((each) => each.hash === link)?.focus({ preventScroll: true });
}

function showCard() {
  const card = cardToShow && element("view").querySelector(cardToShow);
  cardToShow = undefined;
  if (card?.getBoundingClientRect().top < 0) card.scrollIntoView();
}

async function press(button) {
  if (pressed.has(button)) return;
  pressed.add(button);
  tell("Working…");
  const signal = session.signal();
  const say = (words) => signal.aborted || (tell(words), refreshNow());
  try {
    say(await carryOut(JSON.parse(button.dataset.order), signal, say));
  } catch (error) {
    if (signal.aborted) return;
    if (!(error instanceof Refusal)) reportError(error);
    tell(error.message);
  } finally {
    pressed.delete(button);
    refreshNow();
  }
}

function tell(outcome) {
  element("outcome").hidden = !outcome;
  element("outcome").textContent = outcome;
}

function search(words) {
  const { query } = place();
  const path = location.hash.replace(/^#\/?/, "").split("?")[0];
  location.hash = address(path, { ...query, after: null, search: words.trim() || null });
}

function explain(error) {
  if (error.code === "unauthenticated") {
    signOut(error.message);
  } else if (PASSING.includes(error.code)) {
    report("Reconnecting", `${error.message} What is shown may be out of date.`);
  } else {
    if (!(error instanceof Refusal)) reportError(error);
    element("view").replaceChildren();
    report("Refused", error.message);
  }
}

// Both are read aloud when they change, so neither is written unless it does.
function report(pulse, problem = "") {
  for (const [id, text] of Object.entries({ pulse, problem })) {
    if (element(id).textContent !== text) element(id).textContent = text;
  }
  element("pulse").className = pulse.toLowerCase();
  element("problem").hidden = !problem;
}

function setPaused(value) {
  paused = value;
  element("pause").textContent = paused ? "Resume" : "Pause";
  report(paused ? "Paused" : "Loading", element("problem").textContent);
}

function signIn(text) {
  const token = tokenIn(text);
  element("sign-in").reset();
  if (token) session.open(token);
  show(token ? "" : "That is neither a token nor a client file. Copy the value of `token` from your client file.");
}

function signOut(problem) {
  session.close();
  history.replaceState(null, "", location.hash.split("?")[0] || location.pathname); // it may name another user
  document.title = "Tidepool";
  show(problem);
}

element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(element("token").value);
});
element("client-file").addEventListener("change", async ({ target: { files } }) => {
  if (files.length) signIn(await files[0].slice(0, MAX_CLIENT_FILE_BYTES).text());
});
element("view").addEventListener("click", ({ target, detail }) => {
  if (target.closest("a")) notePlace(target.closest("a").hash);
  // By the second click of a double one, another button may be under the mouse.
  if (target.closest("button[data-order]") && detail < 2) press(target.closest("button"));
});
element("view").addEventListener("submit", (event) => {
  event.preventDefault();
  search(event.target.elements.words.value);
});
history.scrollRestoration = "manual"; // since a view is drawn only after the browser would have scrolled
window.addEventListener("scrollend", () => notePlace());
element("pause").addEventListener("click", () => setPaused(!paused));
element("sign-out").addEventListener("click", () => signOut());
window.addEventListener("hashchange", followLink);
// The browser may keep this document, and bring it back when somebody else is signed in.
window.addEventListener("pagehide", () => {
  restart();
  session.abandon();
  element("view").replaceChildren();
  document.title = "Tidepool";
});
window.addEventListener("pageshow", ({ persisted }) => persisted && show());
show();
