// Files for evidence: an export, a period as CSV, and every workload's state as CSV.

import { createPath, fetchJson, fetchResponse, streamExplanations, streamLines } from "./api.js";
import { createElement, showError } from "./dom.js";
import { formatCount, formatTime, localizeTimes } from "./format.js";
import { listFacts } from "./inputs.js";
import { formatJson, isNumber } from "./json.js";

/** Without it, Excel does not read a CSV file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";
/** Rarer values are only in their states' JSON cells, because spreadsheets limit their columns. */
const MAX_STATE_COLUMN_COUNT = 1000;
/** A spreadsheet rounds a number with more digits. */
const MAX_NUMBER_DIGIT_COUNT = 15;

/**
 * Starts text with an apostrophe unless it is a JSON object or array. A spreadsheet would otherwise
 * run `=1+1`, and read `007`, `1e5`, `true` or `mar-1` as a number, a truth value or a date.
 */
function protectText(text) {
  return /^($|[{[])/.test(text) ? text : `'${text}`;
}

function formatCell(cell) {
  if (!isNumber(cell)) return `"${cell.replaceAll('"', '""')}"`;
  const text = formatJson(cell);
  const digitCount = text.replace(/e.*|[-.]/gi, "").replace(/^0+/, "").length;
  return digitCount > MAX_NUMBER_DIGIT_COUNT || !Number.isFinite(Number(text)) ? formatCell(protectText(text)) : text;
}

function formatRow(...cells) {
  return `${cells.map(formatCell).join(",")}\r\n`;
}

/** Returns why a state at a time is not final, or null. */
function describeUnfiredTimers({ unfired_timer_count }) {
  return unfired_timer_count ? `the state lacks timers that were due by its time: unfired_timer_count=${unfired_timer_count}` : null;
}

/** Escapes each character that a file name cannot hold, so different `parts` give different names. */
function createFileName(parts, extension) {
  const escapeCharacter = (character) => Array.from(new TextEncoder().encode(character), (byte) => `=${byte.toString(16).padStart(2, "0")}`).join("");
  return `${parts.filter(Boolean).map((part) => part.replace(/[^\p{L}\p{N}.+-]/gu, escapeCharacter)).join("_")}.${extension}`;
}

/** Yields `[pointer, value]` for each scalar of `value` that is outside arrays. */
function* listScalars(value, pointer = "") {
  if (value == null || Array.isArray(value)) return;
  if (typeof value !== "object") return yield [pointer || "/", isNumber(value) ? value : protectText(String(value))];
  for (const [name, member] of Object.entries(value)) yield* listScalars(member, `${pointer}/${name.replaceAll("~", "~0").replaceAll("/", "~1")}`);
}

/** Returns the offsets of a period's bounds, and the parts of a file name and a description that name them. */
async function resolvePeriod(signal, { app, key, from, to, timezone }) {
  const period = await fetchJson(signal, `${createPath(app, key)}/explain`, { from, to, timezone, limit: 1 });
  const describeBound = (offset, time) => `offset ${offset}${time ? ` (${formatTime(time, timezone)})` : ""}`;
  return {
    offsets: { from: period.from_offset, to: period.to_offset },
    times: { from: period.from_time, to: period.to_time },
    nameParts: [app, key, `offsets-${period.from_offset}-${period.to_offset}`],
    description: `from ${describeBound(period.from_offset, period.from_time)} to ${describeBound(period.to_offset, period.to_time)}`,
  };
}

async function readExport(signal, selection, reportProgress) {
  const { offsets, nameParts, description } = await resolvePeriod(signal, selection);
  const reader = (await fetchResponse(signal, `${createPath(selection.app, selection.key)}/export`, offsets)).body.getReader();
  const parts = [];
  for (let chunk, sizeBytes = 0; !(chunk = await reader.read()).done; ) {
    parts.push(chunk.value);
    reportProgress(`${formatCount((sizeBytes += chunk.value.length))} bytes`);
  }
  return { name: createFileName(nameParts, "tfx"), parts, summary: `the inputs ${description}` };
}

/** Returns the transactions `start` to `end` of an explained input: its timers in order, and then the input itself. */
function sliceTransactions({ timers = [], omitted_timer_count = 0, ...input }, start, end) {
  const ownIndex = timers.length + omitted_timer_count;
  const omittedCount = Math.max(0, Math.min(end, ownIndex) - Math.max(start, timers.length));
  const transactions = timers.slice(start, end);
  if (omittedCount > 0) transactions.push({ omitted_timer_count: omittedCount, cause: {}, migrations: [], outputs: [], changes: [] });
  return start <= ownIndex && ownIndex < end ? [...transactions, input] : transactions;
}

async function readPeriod(signal, selection, reportProgress) {
  const { app, key, timezone } = selection;
  const [path, { offsets, times, nameParts, description }] = [createPath(app, key), await resolvePeriod(signal, selection)];
  const [opening, closing] = await Promise.all(["from", "to"].map((bound) =>
    fetchJson(signal, `${path}/state`, times[bound] ? { time: times[bound] } : { offset: offsets[bound] })));
  const formatState = (kind, report) => {
    const { offset, time, deployment, state } = report;
    const cells = [protectText(key), offset, time ? formatTime(time, timezone) : "", deployment, kind];
    const error = describeUnfiredTimers(report);
    return new Blob(error ? [formatRow(...cells, "error", protectText(error))]
      : [formatRow(...cells, "", protectText(formatJson(state))), ...Array.from(listScalars(state), ([pointer, value]) => formatRow(...cells, protectText(pointer), value))]);
  };
  // A state at a time includes the first timers before the next input. The rows lead from one state to the other.
  const formatInput = (input) => {
    const [start, end] = [input.offset === offsets.from ? opening.fired_timer_count ?? 0 : 0, input.offset === offsets.to ? closing.fired_timer_count : Infinity];
    return sliceTransactions(input, start, end).flatMap((transaction) => {
      const cells = [protectText(key), input.offset, formatTime(input.timestamp, timezone), transaction.deployment ?? input.deployment];
      return listFacts(transaction, timezone).map(([kind, label, text]) =>
        formatRow(...cells, kind, kind === "Change" ? protectText(label) : label, protectText(text)));
    });
  };
  const parts = [BYTE_ORDER_MARK, formatRow("key", "offset", "time", "deployment", "kind", "label", "text"), formatState("Opening state", opening)];
  const inputCount = offsets.to - offsets.from;
  for await (const { inputs, next_offset } of streamExplanations(signal, path, { from: offsets.from, to: offsets.to + (closing.fired_timer_count ? 1 : 0) })) {
    parts.push(new Blob(inputs.flatMap(formatInput)));
    reportProgress(`${formatCount(Math.min(next_offset - offsets.from, inputCount))} of ${formatCount(inputCount)} inputs`);
  }
  parts.push(formatState("Closing state", closing));
  const error = describeUnfiredTimers(opening) ?? describeUnfiredTimers(closing);
  return {
    name: createFileName([...nameParts, timezone.replaceAll("/", "-"), error && "INCOMPLETE"], "csv"),
    parts,
    summary: `${formatCount(inputCount)} inputs ${description}`,
    warning: error && `The file is incomplete: ${error}.`,
  };
}

async function readStates(signal, { app, time, timezone }, reportProgress) {
  if (!time) throw new Error("Enter the time of the states.");
  const [lines, pointerCounts] = [[], new Map()];
  let scan;
  try {
    for await (const line of streamLines(signal, `${createPath(app)}/states`, { time, timezone, progress: true })) {
      const message = describeUnfiredTimers(line);
      if (message) Object.assign(line, { state: null, digest: "", error: { message } });
      if (line.progress) reportProgress(`${formatCount((scan = line.progress).scanned_count)} of ${formatCount(scan.workload_count)} workloads`);
      else lines.push(line);
      for (const [pointer] of listScalars(line.state)) pointerCounts.set(pointer, (pointerCounts.get(pointer) ?? 0) + 1);
    }
  } catch (error) {
    if (error.code !== "incomplete") throw error;
  }
  const pointers = [...pointerCounts.keys()].sort().sort((left, right) => pointerCounts.get(right) - pointerCounts.get(left));
  const columns = pointers.splice(0, MAX_STATE_COLUMN_COUNT).sort();
  const localTime = formatTime(scan.time, timezone);
  const formatLine = ({ key, offset = "", digest = "", state, error }) => {
    const values = new Map(listScalars(state));
    return formatRow(protectText(key), offset, digest, error ? "" : protectText(formatJson(state)), protectText(error?.message ?? ""),
      protectText(app), localTime, protectText(timezone), protectText(scan.key_prefix), ...columns.map((pointer) => values.get(pointer) ?? ""));
  };
  const header = formatRow("key", "offset", "digest", "state", "error", "application", "time", "timezone", "key_prefix", ...columns.map(protectText));
  const missingCount = lines.filter(({ error }) => error).length;
  return {
    name: createFileName([app, "states", scan.time.replaceAll(":", ""), timezone.replaceAll("/", "-"), scan.key_prefix && `prefix-${scan.key_prefix}`, missingCount > 0 && "INCOMPLETE"], "csv"),
    parts: [BYTE_ORDER_MARK, header, lines.sort((left, right) => (left.key < right.key ? -1 : 1)).map(formatLine).join("")],
    summary: `${formatCount(lines.length - missingCount)} states at ${localTime} (${timezone}), of ${scan.key_prefix ? `the keys that start with "${scan.key_prefix}"` : "all keys"}`,
    warning: [
      missingCount > 0 && `The file is incomplete: the states of ${formatCount(missingCount)} workloads are missing. Their rows have the errors.`,
      pointers.length > 0 && `The ${formatCount(columns.length)} most common values have columns. The other ${formatCount(pointers.length)} are only in the column "state".`,
    ].filter(Boolean).join(" "),
  };
}

/**
 * `kind` is `export`, `period` or `states`. Saves the file once it has been read to its end.
 * Each download has its own notice, which stays until it is dismissed.
 */
export async function downloadFile(kind, selection) {
  const download = new AbortController();
  const { signal } = download;
  const [status, button] = [createElement("span", { role: "status" }), createElement("button.secondary", {}, "Cancel")];
  const notice = createElement("p.notice.toolbar", {}, status, button);
  const subject = kind === "states" ? `the states of ${selection.app}` : `the ${kind} of ${selection.app} / ${selection.key}`;
  const reportProgress = (text) => (status.textContent = `Preparing ${subject}: ${text}…`);
  button.addEventListener("click", () => download.abort());
  addEventListener("tokenchange", () => download.abort(), { signal });
  signal.addEventListener("abort", () => notice.remove());
  document.getElementById("downloads").append(notice);
  showError(null);
  reportProgress("replaying");
  try {
    const { name, parts, summary, warning } = await { export: readExport, period: readPeriod, states: readStates }[kind](signal, selection, reportProgress);
    const href = URL.createObjectURL(new Blob(parts));
    signal.addEventListener("abort", () => URL.revokeObjectURL(href));
    createElement("a", { href, download: name }).click();
    status.replaceChildren(warning ? createElement("strong", {}, `${warning} `) : "", `Saved ${name}: ${summary}.`);
    notice.classList.toggle("warning", Boolean(warning));
  } catch (error) {
    status.textContent = `Nothing was saved for ${subject}: ${localizeTimes(error.message, selection.timezone)}`;
    notice.classList.add("failure");
  }
  button.textContent = "Dismiss";
}
