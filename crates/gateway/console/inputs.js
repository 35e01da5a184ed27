// One workload's inputs: a page of explanations, and the search by content.

import { createPath, readWithinHorizon, streamExplanations, streamLines } from "./api.js";
import { createElement, createLink, createNote, createTable, createUrl, replaceContent } from "./dom.js";
import { formatCount, formatPayload, formatTime } from "./format.js";
import { formatJson } from "./json.js";

const PAGE_SIZE = 20;
/** The rows of one input on the page. */
const MAX_FACT_COUNT = 500;
const MAX_MATCH_COUNT = 20;
/** The inputs that one request searches, after which the progress is updated. */
const SEARCH_WINDOW_SIZE = 500_000;

/** Returns the timers of an explained input, the number of omitted ones, and the input itself, in the order in which they ran. */
export function listTransactions({ timers = [], omitted_timer_count, ...input }) {
  const omissions = omitted_timer_count ? [{ omitted_timer_count, cause: {}, migrations: [], outputs: [], changes: [] }] : [];
  return input.is_closing_timer ? [...timers, input, ...omissions] : [...timers, ...omissions, input];
}

/** Returns `[kind, label, text, source]` for each fact about a transaction. The page and the CSV file share them. */
export function listFacts(input, timezone, formatChange = (before, after) => `${before} → ${after}`) {
  const { timer, message, redrive, redrive_timers, dismiss_timers, restore_timer, deletion, advance_time } = { ...input.cause, ...input.origin };
  const formatValue = (value) => (value === undefined ? "absent" : formatJson(value));
  const describeEffect = ({ send, set_timer, cancel_timer }) =>
    send ? ["Message", `to ${send.app}/${send.key}${send.received_as == null ? "" : ` as input ${send.received_as}`} ${formatPayload(send)[0]}`.trim(), formatPayload(send)[1]]
    : set_timer ? ["Timer", "set", `Timer ${formatJson(set_timer.timer_id)} for ${formatTime(set_timer.deadline, timezone)}`]
    : ["Timer", "cancelled", `Timer ${formatJson(cancel_timer.timer_id)}`];
  return [
    input.omitted_timer_count && ["Timer", "omitted", `${formatCount(input.omitted_timer_count)} more timers fired before this input`],
    ...input.migrations.map(({ deployment, failure }) =>
      ["Upgrade", "", failure == null ? `Migrated to deployment ${deployment}` : `Migration to deployment ${deployment} failed: ${failure}`]),
    timer && ["Cause", input.is_cancelled ? "cancelled" : "",
      `Timer ${formatJson(timer.timer_id)}, which ${timer.set_by == null ? "was" : `input ${timer.set_by}`} set for ${formatTime(timer.deadline, timezone)}`],
    redrive_timers && ["Cause", "", `Redrive of the timers that faulted at input ${redrive_timers.faulted_at}`],
    dismiss_timers && ["Cause", "", `Dismissal of the timers that faulted before input ${dismiss_timers.end}`],
    restore_timer && ["Cause", "", `Restoration of timer ${formatJson(restore_timer.timer_id)}, which failed at input ${restore_timer.faulted_at}`],
    advance_time && ["Cause", "", `The timers that were due by ${formatTime(advance_time.due_by, timezone)}`],
    input.imported_at && ["Cause", "imported", `Imported at ${formatTime(input.imported_at, timezone)}. Its outputs were withheld from subscribers, and its messages were not delivered`],
    deletion && ["Cause", "", "Deletion of the workload"],
    input.restored_time && ["Cause", "restore", `Precedes the timers that became due after the restored time, ${formatTime(input.restored_time, timezone)}`],
    message && ["Cause", "", `Message from input ${message.sent_by} of ${message.app}/${message.key}`, message],
    redrive && ["Cause", "", `Redrive of input ${redrive.original_offset}`],
    (!input.cause || message) && ["Input", ...formatPayload(input)],
    input.token && ["Token", "", `${input.token} (${input.token_id})`],
    input.redriven_by && ["Token", "redrive", `Redriven by ${input.redriven_by} (${input.redriven_by_id})`],
    ...(input.lookups ?? []).map(({ table, version, key, value, size_bytes }) =>
      ["Lookup", `${table} version ${version}`, key === undefined ? `${formatCount(size_bytes)} raw bytes` : `${key}: ${formatValue(value ?? undefined)}`]),
    ...input.outputs.map((output) =>
      output.rejected ? ["Rejection", "", input.rejection_detail ?? output.rejected.reason] : ["Output", ...formatPayload(output)]),
    ...(input.effects ?? []).map(describeEffect),
    ...(input.changes?.map(({ path, before, after }) => ["Change", path || "/", formatChange(formatValue(before), formatValue(after))])
      ?? [["Change", "", "Unknown: the module has no working query"]]),
  ].filter(Boolean);
}

export function createRecord([label, text]) {
  return createElement("pre", {}, label !== "" && [createElement("span.chip", {}, label), " "], text);
}

function createFacts(input, timezone) {
  const facts = listTransactions(input).flatMap((transaction) => listFacts(transaction, timezone));
  const createSourceLink = ({ app, key, sent_by }, text) => createLink("audit", { app, key, timezone, offset: sent_by + 1 }, text);
  const hiddenCount = facts.splice(MAX_FACT_COUNT / 2, facts.length - MAX_FACT_COUNT).length;
  if (hiddenCount > 0) facts.splice(MAX_FACT_COUNT / 2, 0, ["Omitted", "", `${formatCount(hiddenCount)} more rows, which the period's CSV file has`]);
  return facts.map(([kind, label, text, source]) => [
    createElement(kind === "Rejection" ? "strong.failure" : "span.muted", {}, kind),
    createRecord([label, source ? createSourceLink(source, text) : text]),
  ]);
}

/** Shows the inputs before the offset `view.end`. Paging changes nothing else of `view`. */
export async function showInputs(signal, view, state, processedCount) {
  const { app, key, timezone, find, find_from } = view;
  const stateOffset = state.offset;
  const end = Math.min(processedCount, Number(view.end ?? stateOffset));
  const pageStart = Math.max(0, end - PAGE_SIZE);
  // The state's time divides the timers before the next input.
  const getBound = (offset) => (offset === stateOffset && state.fired_timer_count > 0 ? state.time : offset);
  const [start, inputs] = await readWithinHorizon(pageStart, async (start) => {
    const [explained, offsets] = [[], start < stateOffset && stateOffset < end ? [start, stateOffset, end] : [start, end]];
    for (let index = 1; index < offsets.length; index++) {
      const period = { from: getBound(offsets[index - 1]), to: getBound(offsets[index]) };
      for await (const { inputs } of streamExplanations(signal, createPath(app, key), period)) explained.push(...inputs);
    }
    return [start, explained];
  });
  const createStep = (input) => createElement("article.step", {},
    createElement("h3", {}, input.is_closing_timer ? `Timers after input ${input.offset - 1}` : `Input ${input.offset}`,
      createElement("time.muted", { datetime: input.timestamp }, formatTime(input.timestamp, timezone)),
      createElement("span.muted", { title: input.module_hash }, `deployment ${input.deployment}`),
      !input.is_closing_timer && [
        input.offset >= stateOffset && createElement("span.chip.warning", {}, "after this state"),
        getBound(input.offset + 1) !== stateOffset && createLink("audit", { app, key, timezone, find, find_from, offset: input.offset + 1 }, "Show its state"),
      ]),
    createFacts(input, timezone));
  const createPageButton = (id, target, isEnabled) =>
    createElement("button.secondary", isEnabled ? { id, "data-url": createUrl("audit", { ...view, end: target }) } : { id, "aria-disabled": true }, id);
  replaceContent("inputs",
    createElement("div.toolbar", {},
      createElement("h2", {}, start === end ? "Inputs" : `Inputs ${start} to ${end - 1}`, createElement("span.muted", {}, "newest first")),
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
