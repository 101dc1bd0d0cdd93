// The broker's JSON API. The token travels in a header, and is kept for this tab only.

const KEY = "tidepool-token";
const POSITION = "Tidepool-Position";
const DEADLINE_MS = 10_000;
const RETRY_MS = 500;

let skewMs = 0;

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
  close: () => sessionStorage.removeItem(KEY),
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

export const download = (path, parameters, user) => send(path, parameters, user, {}, (response) => response.blob());

// It has a name, so it takes effect once however often it is repeated, and never after a later one.
export async function change(path, request, user) {
  const name = crypto.randomUUID().replaceAll("-", "");
  const headers = { "Content-Type": "application/json", "Tidepool-Change": `${name}/1` };
  const giveUpAt = Date.now() + DEADLINE_MS;
  for (;;) {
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
