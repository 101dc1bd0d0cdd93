// What a job has written, as text for the page.

// A terminal's colours, movements and titles.
const ESCAPES = /\x1b(\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*(\x07|\x1b\\)|[()][0-~])/g;

export function bytesOf(base64) {
  const characters = atob(base64);
  const bytes = new Uint8Array(characters.length);
  for (let at = 0; at < bytes.length; at += 1) bytes[at] = characters.charCodeAt(at);
  return bytes;
}

// A browser shows nothing for a carriage return, so 1, 2 and 3 would read as 123.
export const inLines = (text) => text.replace(ESCAPES, "").replace(/\r\n?/g, "\n");
