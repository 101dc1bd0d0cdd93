// Numbers as people read them.

const whole = new Intl.NumberFormat("en");
const short = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const twoPlaces = new Intl.NumberFormat("en", { minimumFractionDigits: 2, maximumFractionDigits: 2 });
const dayAndTime = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });

export const count = (number) => whole.format(number ?? 0);
export const counted = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const percent = (share) => `${Math.round(share * 100)}%`;
export const hours = (seconds) => twoPlaces.format(seconds / 3600);
export const moment = (seconds) => dayAndTime.format(seconds * 1000);
export const sum = (numbers) => numbers.reduce((total, number) => total + (number ?? 0), 0);

export const size = (bytes) => scaled(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB"]);
export const rate = (bytes) => scaled(bytes * 8, 1000, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s"]);

export function duration(seconds) {
  const total = Math.max(0, Math.round(seconds));
  const minutes = Math.floor(total / 60);
  if (total < 120) return `${total} s`;
  if (minutes < 120) return `${minutes} min`;
  return minutes < 48 * 60 ? `${short.format(minutes / 60)} h` : `${short.format(minutes / 1440)} days`;
}

function scaled(number, step, [unit, ...larger]) {
  return number < step || !larger.length ? `${short.format(number)} ${unit}` : scaled(number / step, step, larger);
}
