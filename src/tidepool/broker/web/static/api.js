// The broker's JSON API. The token travels in a header, and is kept for this tab only.

const KEY = "tidepool-token";
const DEADLINE_MS = 10_000;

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

// An administrator may read as another `user`.
export function reader(signal, user) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(KEY)}` };
  if (user) headers["Tidepool-User"] = encodeURIComponent(user);
  return async (path, parameters = {}) => {
    let response, body;
    try {
      response = await fetch(`/v1/${path}${queryString(parameters)}`, {
        headers,
        cache: "no-store",
        signal: AbortSignal.any([signal, AbortSignal.timeout(DEADLINE_MS)]),
      });
      body = await response.json();
    } catch {
      throw new Refusal({ code: "unavailable", message: "The broker does not answer." });
    }
    skewMs = Date.parse(response.headers.get("Date")) - Date.now() || skewMs;
    if (!response.ok) throw new Refusal(body);
    return body;
  };
}
