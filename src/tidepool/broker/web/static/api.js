// The broker's JSON API. The token travels in a header, and is kept for this tab only.

const KEY = "tidepool-token";
const POSITION = "Tidepool-Position";
const DEADLINE_MS = 10_000;
const SILENCE_MS = 15_000; // in a download
const RETRY_MS = 500;

export const PASSING = ["unavailable", "overloaded"];

let skewMs = 0;
let signedIn = new AbortController();

// The broker's clock, in seconds. Its times are compared with this, since the browser's may be wrong.
export const serverTime = () => (Date.now() + skewMs) / 1000;

export class Refusal extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export const session = {
  isOpen: () => sessionStorage.getItem(KEY) !== null,
  open: (token) => sessionStorage.setItem(KEY, token),
  close: () => (session.abandon(), sessionStorage.removeItem(KEY)),
  // Whatever a button has begun ends with this, since the next person may be at the screen.
  signal: () => signedIn.signal,
  abandon() {
    signedIn.abort();
    signedIn = new AbortController();
  },
};

// Takes a token, or the whole of a client file. Gives null for anything else.
export function tokenIn(text) {
  // Pasting into the field joins the lines, so there a comment can be told only by a # just before it.
  const comments = text.includes("\n") ? /#.*/g : /#+\s*token\b/g;
  const token = /\btoken["']?\s*=\s*["']+([^"']+)["']/.exec(text.replace(comments, ""))?.[1] ?? text.trim();
  return /^[!-~]{1,200}$/.test(token) ? token : null;
}

export function queryString(parameters) {
  const given = Object.entries(parameters).filter(([, value]) => value != null);
  return given.length ? `?${new URLSearchParams(given)}` : "";
}

// An administrator may act as another `user`. No cookie is used, so no other site can make these requests.
async function send(path, parameters, user, options, read) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(KEY)}`, ...options.headers };
  if (user) headers["Tidepool-User"] = encodeURIComponent(user);
  let response, body;
  try {
    const url = `${path.startsWith("/") ? "" : "/v1/"}${path}${queryString(parameters)}`;
    response = await fetch(url, { ...options, headers, cache: "no-store", credentials: "omit" });
    skewMs = Date.parse(response.headers.get("Date")) - Date.now() || skewMs;
    body = await (response.ok ? read(response) : response.json());
  } catch {
    throw new Refusal({ code: "unavailable", message: "The broker does not answer." });
  }
  if (!response.ok) throw Object.assign(new Refusal(body), { position: response.headers.get(POSITION) });
  return body;
}

const json = (response) => response.json();

export const reader = (signal, user) => (path, parameters = {}) =>
  send(path, parameters, user, { signal: AbortSignal.any([signal, AbortSignal.timeout(DEADLINE_MS)]) }, json);

// It may take any time, but not stand still.
export async function download(path, parameters, user, signal) {
  const silence = new AbortController();
  let timer;
  const hear = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), SILENCE_MS);
  };
  const watched = new TransformStream({ transform: (piece, onward) => (hear(), onward.enqueue(piece)) });
  const read = ({ body }) => new Response(body.pipeThrough(watched)).blob();
  hear();
  try {
    return await send(path, parameters, user, { signal: AbortSignal.any([signal, silence.signal]) }, read);
  } finally {
    clearTimeout(timer);
  }
}

// It has a name, so it takes effect once however often it is repeated, and never after a later one.
export async function change(path, request, user) {
  const name = crypto.randomUUID().replaceAll("-", "");
  const headers = { "Content-Type": "application/json", "Tidepool-Change": `${name}/1` };
  const giveUpAt = Date.now() + DEADLINE_MS;
  const { signal } = signedIn;
  for (;;) {
    signal.throwIfAborted(); // or it would be repeated with the next person's token
    const options = { method: "POST", body: JSON.stringify(request), headers, signal: AbortSignal.timeout(DEADLINE_MS) };
    try {
      return await send(path, {}, user, options, json);
    } catch (error) {
      if (error.code !== "unavailable") throw error;
      if (Date.now() > giveUpAt || error.position === "forgotten") {
        throw new Refusal({ code: error.code, message: `${error.message} The change may or may not have been made.` });
      }
      if (error.position && error.position !== headers[POSITION]) headers[POSITION] = error.position;
      else await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}
