// Numbers, times and records as text.

export const LOCAL_TIMEZONE = Intl.DateTimeFormat().resolvedOptions().timeZone;
const API_TIMESTAMP = /\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z/g;
const timeFormats = new Map();

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

export function formatMilliseconds(milliseconds) {
  const [value, unit] = milliseconds < 1000 ? [milliseconds, "ms"] : [milliseconds / 1000, "s"];
  return `${value.toLocaleString("en-US", { maximumSignificantDigits: 3 })} ${unit}`;
}

export function formatMicroseconds(microseconds) {
  return microseconds < 1000 ? `${Math.round(microseconds)} µs` : formatMilliseconds(microseconds / 1000);
}

export function formatBytes(bytes) {
  if (bytes == null) return "–";
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** exponent).toLocaleString("en-US", { maximumSignificantDigits: 3 })} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

/** Throws if `timeZone` is unknown. */
export function getTimeFormat(timeZone) {
  const fields = Object.fromEntries(["year", "month", "day", "hour", "minute", "second"].map((name) => [name, "numeric"]));
  try {
    if (!timeFormats.has(timeZone)) timeFormats.set(timeZone, new Intl.DateTimeFormat("sv-SE", { ...fields, timeZone, timeZoneName: "longOffset" }));
  } catch {
    throw new Error(`Unknown time zone "${timeZone}": expected UTC or a name such as Europe/Berlin.`);
  }
  return timeFormats.get(timeZone);
}

/** Formats as `2027-01-07 10:31:00.123456 +01:00`, which the API accepts. A `Date` has no microseconds, so they are copied.
 * Returns a time outside the years 0 to 9999, such as a timer's deadline of `i64::MAX`, unchanged. */
export function formatTime(timestamp, timezone = LOCAL_TIMEZONE) {
  if (timestamp.search(API_TIMESTAMP) !== 0) return timestamp;
  const [time, offset] = getTimeFormat(timezone).format(new Date(timestamp)).split(" GMT");
  return `${time}${timestamp.slice(19, 26)} ${offset.replace("−", "-") || "+00:00"}`;
}

/** Converts the times in a message of the API to `timezone`. */
export function localizeTimes(message, timezone) {
  return message.replace(API_TIMESTAMP, (timestamp) => formatTime(timestamp, timezone));
}

/** Returns `[label, text]`. A record that is not printable text is in hex. */
export function formatPayload({ encoding, data, text = encoding === "utf8" ? data : null }) {
  if (text != null && !/[^\P{Cc}\t\n\r]/u.test(text)) return [text === "" ? "empty" : "", text];
  const bytes = text == null ? Array.from(atob(data), (character) => character.charCodeAt(0)) : new TextEncoder().encode(text);
  return ["hex", Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join(" ")];
}
