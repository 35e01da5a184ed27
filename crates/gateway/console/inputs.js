// One workload's inputs: a page of explanations, and the search by content.

import { createPath, readWithinHorizon, streamExplanations, streamLines } from "./api.js";
import { createElement, createLink, createNote, createTable, createUrl, replaceContent } from "./dom.js";
import { formatCount, formatPayload, formatTime } from "./format.js";
import { formatJson } from "./json.js";

const PAGE_SIZE = 20;
const MAX_MATCH_COUNT = 20;
/** The inputs that one request searches, after which the progress is updated. */
const SEARCH_WINDOW_SIZE = 500_000;

/** Returns `[kind, label, text]` for each fact about an explained input. The page and the CSV file share them. */
export function listFacts(input, timezone) {
  const { timer, message, redrive, redrive_timers, dismiss_timers, restore_timer } = { ...input.cause, ...input.origin };
  const formatValue = (value) => (value === undefined ? "absent" : formatJson(value));
  const describeEffect = ({ send, set_timer, cancel_timer }) =>
    send ? ["Message", `to ${send.app}/${send.key}${send.received_as == null ? "" : ` as input ${send.received_as}`} ${formatPayload(send)[0]}`.trim(), formatPayload(send)[1]]
    : set_timer ? ["Timer", "set", `Timer ${formatJson(set_timer.timer_id)} for ${formatTime(set_timer.deadline, timezone)}`]
    : ["Timer", "cancelled", `Timer ${formatJson(cancel_timer.timer_id)}`];
  return [
    ...(input.timers ?? []).flatMap((fired) => listFacts(fired, timezone)),
    input.omitted_timer_count && ["Timer", "omitted", `${formatCount(input.omitted_timer_count)} more timers fired before this input`],
    ...input.migrations.map(({ deployment, failure }) =>
      ["Upgrade", "", failure == null ? `Migrated to deployment ${deployment}` : `Migration to deployment ${deployment} failed: ${failure}`]),
    timer && ["Cause", input.is_cancelled ? "cancelled" : "",
      `Timer ${formatJson(timer.timer_id)}, which ${timer.set_by == null ? "was" : `input ${timer.set_by}`} set for ${formatTime(timer.deadline, timezone)}`],
    redrive_timers && ["Cause", "", `Redrive of the timers that faulted at input ${redrive_timers.faulted_at}`],
    dismiss_timers && ["Cause", "", `Dismissal of the timers that faulted before input ${dismiss_timers.end}`],
    restore_timer && ["Cause", "", `Restoration of timer ${formatJson(restore_timer.timer_id)}, which failed at input ${restore_timer.faulted_at}`],
    input.restored_time && ["Cause", "restore", `Precedes the timers that became due after the restored time, ${formatTime(input.restored_time, timezone)}`],
    message && ["Cause", "", `Message from input ${message.sent_by} of ${message.app}/${message.key}`],
    redrive && ["Cause", "", `Redrive of input ${redrive.original_offset}`],
    (!input.cause || message) && ["Input", ...formatPayload(input)],
    ...input.outputs.map((output) =>
      output.rejected ? ["Rejection", "", input.rejection_detail ?? output.rejected.reason] : ["Output", ...formatPayload(output)]),
    ...(input.effects ?? []).map(describeEffect),
    ...(input.changes?.map(({ path, before, after }) => ["Change", path || "/", `${formatValue(before)} → ${formatValue(after)}`])
      ?? [["Change", "", "Unknown: the module has no working query"]]),
  ].filter(Boolean);
}

export function createRecord([label, text]) {
  return createElement("pre", {}, label !== "" && [createElement("span.chip", {}, label), " "], text);
}

/** Shows the inputs before the offset `view.end`. Paging changes nothing else of `view`. */
export async function showInputs(signal, view, stateOffset, processedCount) {
  const { app, key, timezone, find, find_from } = view;
  const end = Math.min(processedCount, Number(view.end ?? stateOffset));
  const pageStart = Math.max(0, end - PAGE_SIZE);
  const inputs = await readWithinHorizon(pageStart, async (from) => {
    const explained = [];
    for await (const { inputs } of streamExplanations(signal, createPath(app, key), { from, to: end })) explained.push(...inputs);
    return explained;
  });
  const start = end - inputs.length;
  const createStep = (input) => createElement("article.step", {},
    createElement("h3", {}, `Input ${input.offset}`,
      createElement("time.muted", { datetime: input.timestamp }, formatTime(input.timestamp, timezone)),
      createElement("span.muted", { title: input.module_hash }, `deployment ${input.deployment}`),
      input.offset >= stateOffset && createElement("span.chip.warning", {}, "after this state"),
      input.offset + 1 !== stateOffset && createLink("audit", { app, key, timezone, find, find_from, offset: input.offset + 1 }, "Show its state")),
    listFacts(input, timezone).map(([kind, ...record]) => [createElement(kind === "Rejection" ? "strong.failure" : "span.muted", {}, kind), createRecord(record)]));
  const createPageButton = (id, target, isEnabled) =>
    createElement("button.secondary", isEnabled ? { id, "data-url": createUrl("audit", { ...view, end: target }) } : { id, "aria-disabled": true }, id);
  replaceContent("inputs",
    createElement("div.toolbar", {},
      createElement("h2", {}, inputs.length === 0 ? "Inputs" : `Inputs ${start} to ${end - 1}`, createElement("span.muted", {}, "newest first")),
      createPageButton("Earlier", start, start > 0 && start === pageStart),
      createPageButton("Later", Math.min(end < stateOffset ? stateOffset : processedCount, end + PAGE_SIZE), end < processedCount)),
    inputs.reverse().map(createStep),
    start > pageStart && createNote(`The inputs before offset ${start} are past the audit horizon.`));
}

/** Shows the first inputs from `view.find_from` that contain `view.find`. */
export async function showMatches(signal, view, workload) {
  const { app, key, timezone, find, find_from } = view;
  const matches = [];
  const createOffsetLink = ({ offset }) => (offset < workload.next_input_offset
    ? createLink("audit", { app, key, timezone, find, find_from, offset: offset + 1 }, `Input ${offset}`)
    : `Input ${offset} (waiting)`);
  const showResults = (footer) => replaceContent("matches", matches.length > 0 && createTable([
    ["Match", createOffsetLink],
    ["Time", (input) => createElement("time", {}, formatTime(input.timestamp, timezone))],
    ["Record", (input) => createRecord(formatPayload(input))],
  ], matches.slice(0, MAX_MATCH_COUNT)), footer && createNote(footer));
  for (let from = Number(find_from ?? 0); from < workload.input_tail && matches.length <= MAX_MATCH_COUNT; ) {
    const parameters = { text: find, related: true, from, to: from + SEARCH_WINDOW_SIZE, limit: MAX_MATCH_COUNT + 1, encoding: "text" };
    for await (const input of streamLines(signal, `${createPath(app, key)}/search`, parameters)) matches.push(input);
    from = parameters.to;
    showResults(`Searched ${formatCount(from)} of ${formatCount(workload.input_tail)} inputs…`);
  }
  const next = matches[MAX_MATCH_COUNT];
  showResults(next ? createLink("audit", { ...view, find_from: next.offset }, "Later matches")
    : [matches.length === 0 && `No input, output or cause inside the audit horizon contains "${find}". `,
      "Changes, effects, the details of faults and timers without outputs come from a replay, and are not searched."]);
}
