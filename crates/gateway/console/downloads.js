// Files for evidence: an export, a period as CSV, and every workload's state as CSV.

import { createPath, fetchJson, fetchResponse, streamExplanations, streamLines } from "./api.js";
import { createElement, showError } from "./dom.js";
import { formatCount, formatTime, localizeTimes } from "./format.js";
import { listFacts } from "./inputs.js";
import { formatJson, isNumber } from "./json.js";

/** Without it, Excel does not read a CSV file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";
/** A state with more values has only its JSON cell, because spreadsheets limit their columns. */
const MAX_STATE_COLUMN_COUNT = 1000;

/**
 * Starts text with an apostrophe unless it is a JSON object or array. A spreadsheet would otherwise
 * run `=1+1`, and read `007`, `1e5`, `true` or `mar-1` as a number, a truth value or a date.
 */
function protectText(text) {
  return /^($|[{[])/.test(text) ? text : `'${text}`;
}

function formatRow(...cells) {
  return `${cells.map((cell) => (isNumber(cell) ? formatJson(cell) : `"${cell.replaceAll('"', '""')}"`)).join(",")}\r\n`;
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

/** Returns the offsets of a period's bounds, and a file name and a description that name them. */
async function resolvePeriod(signal, { app, key, from, to, timezone }, extension) {
  const period = await fetchJson(signal, `${createPath(app, key)}/explain`, { from, to, timezone, limit: 1 });
  const describeBound = (offset, time) => `offset ${offset}${time ? ` (${formatTime(time, timezone)})` : ""}`;
  return {
    offsets: { from: period.from_offset, to: period.to_offset },
    times: { from: period.from_time, to: period.to_time },
    name: createFileName([app, key, `offsets-${period.from_offset}-${period.to_offset}`, extension === "csv" && timezone.replaceAll("/", "-")], extension),
    description: `from ${describeBound(period.from_offset, period.from_time)} to ${describeBound(period.to_offset, period.to_time)}`,
  };
}

async function readExport(signal, selection, reportProgress) {
  const { offsets, name, description } = await resolvePeriod(signal, selection, "tfx");
  const reader = (await fetchResponse(signal, `${createPath(selection.app, selection.key)}/export`, offsets)).body.getReader();
  const parts = [];
  for (let chunk, sizeBytes = 0; !(chunk = await reader.read()).done; ) {
    parts.push(chunk.value);
    reportProgress(`${formatCount((sizeBytes += chunk.value.length))} bytes`);
  }
  return { name, parts, summary: `the inputs ${description}` };
}

async function readPeriod(signal, selection, reportProgress) {
  const { app, key, timezone } = selection;
  const [path, { offsets, times, name, description }] = [createPath(app, key), await resolvePeriod(signal, selection, "csv")];
  const readStateRows = async (kind, bound) => {
    const { offset, deployment, state } = await fetchJson(signal, `${path}/state`, { offset: offsets[bound] });
    const cells = [protectText(key), offset, times[bound] ? formatTime(times[bound], timezone) : "", deployment, kind];
    return [formatRow(...cells, "", protectText(formatJson(state))), ...Array.from(listScalars(state), ([pointer, value]) => formatRow(...cells, protectText(pointer), value))];
  };
  const parts = [BYTE_ORDER_MARK, formatRow("key", "offset", "time", "deployment", "kind", "label", "text"), new Blob(await readStateRows("Opening state", "from"))];
  for await (const { inputs, next_offset } of streamExplanations(signal, path, offsets)) {
    const formatInput = (input) => {
      const cells = [protectText(key), input.offset, formatTime(input.timestamp, timezone), input.deployment];
      return listFacts(input, timezone).map(([kind, label, text]) =>
        formatRow(...cells, kind, kind === "Change" ? protectText(label) : label, protectText(text)));
    };
    parts.push(new Blob(inputs.flatMap(formatInput)));
    reportProgress(`${formatCount(next_offset - offsets.from)} of ${formatCount(offsets.to - offsets.from)} inputs`);
  }
  parts.push(new Blob(await readStateRows("Closing state", "to")));
  return { name, parts, summary: `${formatCount(offsets.to - offsets.from)} inputs ${description}` };
}

async function readStates(signal, { app, time, timezone }, reportProgress) {
  if (!time) throw new Error("Enter the time of the states.");
  const [lines, pointers] = [[], new Set()];
  let scan;
  try {
    for await (const line of streamLines(signal, `${createPath(app)}/states`, { time, timezone, progress: true })) {
      if (line.progress) reportProgress(`${formatCount((scan = line.progress).scanned_count)} of ${formatCount(scan.workload_count)} workloads`);
      else lines.push(line);
      for (const [pointer] of listScalars(line.state)) if (pointers.size <= MAX_STATE_COLUMN_COUNT) pointers.add(pointer);
    }
  } catch (error) {
    if (error.code !== "incomplete") throw error;
  }
  const columns = pointers.size > MAX_STATE_COLUMN_COUNT ? [] : [...pointers].sort();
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
    warning: missingCount > 0 && `The file is incomplete: the states of ${formatCount(missingCount)} workloads are missing. Their rows have the errors.`,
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
