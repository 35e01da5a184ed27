// Files for evidence: an export, a period as CSV, and every workload's state as CSV.

import { createPath, fetchResponse, streamExplanations, streamLines } from "./api.js";
import { replaceContent, showError } from "./dom.js";
import { formatCount, formatTime, localizeTimes } from "./format.js";
import { listFacts } from "./inputs.js";
import { formatJson } from "./json.js";

/** Without it, Excel does not read a CSV file as UTF-8. */
const BYTE_ORDER_MARK = "\ufeff";
const cancelButton = document.getElementById("cancel-download");
let running = new AbortController();

/**
 * Starts text with an apostrophe unless it is a JSON object or array. A spreadsheet would otherwise
 * run `=1+1`, and read `007`, `1e5`, `true` or `mar-1` as a number, a truth value or a date.
 */
function protectText(text) {
  return /^($|[{[])/.test(text) ? text : `'${text}`;
}

function formatRow(...cells) {
  return `${cells.map((cell) => (typeof cell === "number" ? cell : `"${cell.replaceAll('"', '""')}"`)).join(",")}\r\n`;
}

async function readExport(signal, { app, key, from, to, timezone }, reportProgress) {
  const reader = (await fetchResponse(signal, `${createPath(app, key)}/export`, { from, to, timezone })).body.getReader();
  const parts = [];
  for (let chunk, sizeBytes = 0; !(chunk = await reader.read()).done; ) {
    parts.push(chunk.value);
    reportProgress(`${formatCount((sizeBytes += chunk.value.length))} bytes`);
  }
  return parts;
}

async function readPeriod(signal, { app, key, ...period }, reportProgress) {
  const parts = [BYTE_ORDER_MARK, formatRow("key", "offset", "time", "deployment", "kind", "label", "text")];
  let start;
  for await (const { inputs, from_offset, next_offset, to_offset } of streamExplanations(signal, createPath(app, key), period)) {
    const formatInput = (input) => {
      const cells = [protectText(key), input.offset, formatTime(input.timestamp, period.timezone), input.deployment];
      return listFacts(input, period.timezone).map(([kind, label, text]) =>
        formatRow(...cells, kind, kind === "Change" ? protectText(label) : label, protectText(text)));
    };
    parts.push(new Blob(inputs.flatMap(formatInput)));
    start ??= from_offset;
    reportProgress(`${formatCount(next_offset - start)} of ${formatCount(to_offset - start)} inputs`);
  }
  return parts;
}

async function readStates(signal, { app, time, timezone }, reportProgress) {
  if (!time) throw new Error("Enter the time of the states.");
  const rows = new Map();
  try {
    const lines = streamLines(signal, `${createPath(app)}/states`, { time, timezone, progress: true });
    for await (const { progress, key, offset, digest, state, error } of lines) {
      if (progress) reportProgress(`${formatCount(rows.size)} rows from ${formatCount(progress.scanned_count)} of ${formatCount(progress.workload_count)} workloads`);
      else if (error) rows.set(key, formatRow(protectText(key), "", "", "", protectText(error.message)));
      else rows.set(key, formatRow(protectText(key), offset, digest, protectText(formatJson(state)), ""));
    }
  } catch (error) {
    if (error.code !== "incomplete") throw error;
    showError(`In the file, ${error.message}.`);
  }
  return [BYTE_ORDER_MARK, formatRow("key", "offset", "digest", "state", "error"), [...rows.keys()].sort().map((key) => rows.get(key)).join("")];
}

/** `kind` is `export`, `period` or `states`. Saves the file only once it is complete. */
export async function downloadFile(kind, selection) {
  const { app, key, from, to, time, timezone } = selection;
  const nameParts = kind === "states" ? [app, "states", time] : [app, key, from || "earliest", to];
  const name = `${nameParts.join("_").replace(/[^\p{L}\p{N}_+.-]+/gu, "-")}.${kind === "export" ? "tfx" : "csv"}`;
  running.abort();
  const { signal } = (running = new AbortController());
  let progress;
  const showStatus = (text, isRunning) => {
    replaceContent("download-status", text);
    cancelButton.hidden = !isRunning;
  };
  const reportProgress = (text) => showStatus(`Preparing ${name}: ${(progress = text)}…`, true);
  signal.addEventListener("abort", () => showStatus(null));
  showError(null);
  reportProgress("replaying");
  try {
    const parts = await { export: readExport, period: readPeriod, states: readStates }[kind](signal, selection, reportProgress);
    const href = URL.createObjectURL(new Blob(parts));
    signal.addEventListener("abort", () => URL.revokeObjectURL(href));
    Object.assign(document.createElement("a"), { href, download: name }).click();
    showStatus(`Saved ${name}: ${progress}.`);
  } catch (error) {
    if (signal.aborted) return;
    showStatus(null);
    showError(`Nothing was saved. ${localizeTimes(error.message, timezone)}`);
  }
}

cancelButton.addEventListener("click", () => running.abort());
addEventListener("tokenchange", () => running.abort());
