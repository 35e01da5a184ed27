// Files for evidence: an export, a period as CSV, and every workload's state as CSV.

import { createPath, fetchJson, fetchResponse, fetchState, streamExplanations, streamLines } from "./api.js";
import { createElement, showError } from "./dom.js";
import { formatCount, formatTime, localizeTimes } from "./format.js";
import { listFacts, listTransactions } from "./inputs.js";
import { formatJson, isNumber } from "./json.js";
import { createText, hasRightToLeftText } from "./text.js";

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

/** Returns a period's bounds in the form of the API, its two states, and the parts of a file name and a description that name it. */
async function resolvePeriod(signal, { app, key, from, to, timezone }) {
  const path = createPath(app, key);
  const period = await fetchJson(signal, `${path}/explain`, { from, to, timezone, limit: 1 });
  // An empty period that ends at an offset has only the state at that offset.
  const fromTime = period.from_offset < period.to_offset || period.to_time ? period.from_time : null;
  const points = [{ time: fromTime, offset: period.from_offset }, { time: period.to_time, offset: period.to_offset }];
  const [opening, closing] = await Promise.all(points.map((point) => fetchState(signal, path, point)));
  const nameBound = ({ offset, fired_timer_count }) => `${offset}${fired_timer_count ? `+${fired_timer_count}timers` : ""}`;
  const describeBound = ({ offset, time }) => (time ? formatTime(time, timezone) : `offset ${offset}`);
  return {
    path, opening, closing,
    bounds: { from: opening.time ?? opening.offset, to: closing.time ?? closing.offset },
    nameParts: [app, key, `offsets-${nameBound(opening)}-${nameBound(closing)}`],
    description: `${formatCount(closing.offset - opening.offset)} inputs from ${describeBound(opening)} to ${describeBound(closing)}`,
  };
}

async function readExport(signal, selection, reportProgress) {
  const { path, bounds, closing, nameParts, description } = await resolvePeriod(signal, selection);
  const reader = (await fetchResponse(signal, `${path}/export`, bounds)).body.getReader();
  const parts = [];
  for (let chunk, sizeBytes = 0; !(chunk = await reader.read()).done; ) {
    parts.push(chunk.value);
    reportProgress(`${formatCount((sizeBytes += chunk.value.length))} bytes`);
  }
  const error = describeUnfiredTimers(closing);
  return { name: createFileName([...nameParts, error && "INCOMPLETE"], "tfx"), parts, summary: description, warning: error && `The file is incomplete: ${error}.` };
}

/** A spreadsheet would show the two sides of an arrow between right-to-left values reversed, and no cell can isolate them. */
function formatChange(before, after) {
  return hasRightToLeftText(before + after) ? `from ${before} to ${after}` : `${before} → ${after}`;
}

async function readPeriod(signal, selection, reportProgress) {
  const { key, timezone } = selection;
  const { path, bounds, opening, closing, nameParts, description } = await resolvePeriod(signal, selection);
  const findError = (report) => report.queryError ?? describeUnfiredTimers(report);
  const formatState = (kind, report) => {
    const { offset, time, deployment = "", state } = report;
    const cells = [protectText(key), offset, time ? formatTime(time, timezone) : "", deployment, kind];
    const error = findError(report);
    return new Blob(error ? [formatRow(...cells, "error", protectText(error))]
      : [formatRow(...cells, "", protectText(formatJson(state))), ...Array.from(listScalars(state), ([pointer, value]) => formatRow(...cells, protectText(pointer), value))]);
  };
  const formatInput = (input) => listTransactions(input).flatMap((transaction) => {
    const cells = [protectText(key), input.offset, formatTime(transaction.handler_time ?? input.timestamp, timezone), transaction.deployment ?? input.deployment];
    return listFacts(transaction, timezone, formatChange).map(([kind, label, text]) =>
      formatRow(...cells, kind, kind === "Change" ? protectText(label) : label, protectText(text)));
  });
  const parts = [BYTE_ORDER_MARK, formatRow("key", "offset", "time", "deployment", "kind", "label", "text"), formatState("Opening state", opening)];
  for await (const { inputs, next_offset } of streamExplanations(signal, path, bounds)) {
    parts.push(new Blob(inputs.flatMap(formatInput)));
    reportProgress(`${formatCount(next_offset - opening.offset)} of ${formatCount(closing.offset - opening.offset)} inputs`);
  }
  parts.push(formatState("Closing state", closing));
  const error = findError(opening) ?? findError(closing);
  return {
    name: createFileName([...nameParts, timezone.replaceAll("/", "-"), error && "INCOMPLETE"], "csv"),
    parts,
    summary: description,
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
  const reportProgress = (text) => status.replaceChildren(createText(`Preparing ${subject}: ${text}…`));
  button.addEventListener("click", () => download.abort());
  addEventListener("tokenchange", () => download.abort(), { signal });
  signal.addEventListener("abort", () => notice.remove());
  document.getElementById("downloads").prepend(notice);
  notice.parentElement.scrollTop = 0;
  showError(null);
  reportProgress("replaying");
  try {
    const { name, parts, summary, warning } = await { export: readExport, period: readPeriod, states: readStates }[kind](signal, selection, reportProgress);
    const href = URL.createObjectURL(new Blob(parts));
    signal.addEventListener("abort", () => URL.revokeObjectURL(href));
    createElement("a", { href, download: name }).click();
    status.replaceChildren(warning ? createElement("strong", {}, `${warning} `) : "", createText(`Saved ${name}: ${summary}.`));
    notice.classList.toggle("warning", Boolean(warning));
  } catch (error) {
    status.replaceChildren(createText(`Nothing was saved for ${subject}: ${localizeTimes(error.message, selection.timezone)}`));
    notice.classList.add("failure");
  }
  button.textContent = "Dismiss";
}
