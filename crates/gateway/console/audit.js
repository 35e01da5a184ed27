// The audit page: the search for a workload, its state at a time, and its inputs.
// A `view` is the page's URL parameters, which alone determine what it shows.

import { collectLines, createPath, fetchJson, fetchState, streamLines } from "./api.js";
import { createCard, createElement, createLink, createNote, createTable, createUrl, replaceContent } from "./dom.js";
import { downloadFile } from "./downloads.js";
import { formatCount, formatTime, getTimeFormat } from "./format.js";
import { showInputs, showMatches } from "./inputs.js";
import { formatJson } from "./json.js";

const WORKLOADS_PER_PAGE = 50;
/** A state that takes longer can be waiting for its inputs, for up to 20 s. */
const SLOW_STATE_MS = 1000;
const { selection: selectionForm, find: findForm, jump: jumpForm, evidence: evidenceForm } = document.forms;
const result = document.getElementById("audit-result");
/** The view that `result` shows, and the offset and the time of its state. */
let shown = {};
/** Whether the view that is loading was opened from a match. */
let scrollsToInputs = false;

export async function showAuditPage(signal, view) {
  const { app, key, search } = view;
  for (const [name, value] of Object.entries({ app, key: key ?? search, time: view.time, timezone: view.timezone })) {
    selectionForm.elements[name].value = value ?? "";
  }
  findForm.elements.find.value = view.find ?? "";
  if (app !== shown.view?.app || key !== shown.view?.key) {
    result.hidden = true;
    [jumpForm, evidenceForm].forEach((form) => form.reset());
  }
  // A gateway that does not answer must not leave the previous state under the new time.
  if (["time", "timezone", "offset"].some((name) => String(view[name]) !== String(shown.view?.[name]))) {
    ["state-card", "inputs"].forEach((id) => replaceContent(id, createNote("Replaying…")));
    [shown.offset, evidenceForm.inert] = [null, true];
  }
  if (key || !app) replaceContent("workloads");
  try {
    getTimeFormat(view.timezone);
    await Promise.all([listApplications(signal), app && (key ? showWorkload(signal, view) : showWorkloads(signal, view))]);
  } catch (error) {
    signal.throwIfAborted();
    result.hidden = true;
    replaceContent("workloads", error.notice);
    throw error;
  }
}

async function listApplications(signal) {
  const applications = await fetchJson(signal, "/v1/apps");
  replaceContent("applications", applications.map(({ name }) => createElement("option", { value: name })));
  const field = selectionForm.elements.app;
  field.placeholder = applications.map(({ name }) => name).join(", ");
  if (applications.length === 1) field.value ||= applications[0].name;
}

async function showWorkloads(signal, { app, search = "", cursor, time, timezone }, notice) {
  const parameters = { search: search.trim(), cursor, limit: WORKLOADS_PER_PAGE + 1 };
  const workloads = await collectLines(streamLines(signal, `${createPath(app)}/workloads`, parameters));
  const hasMore = workloads.splice(WORKLOADS_PER_PAGE).length > 0;
  const nextUrl = createUrl("audit", { app, search, cursor: workloads.at(-1)?.cursor, time, timezone });
  result.hidden = true;
  replaceContent("workloads", notice, createCard(search ? `Keys of ${app} that contain "${parameters.search}"` : `Workloads of ${app}`,
    workloads.length === 0 ? createNote("None.") : createTable([
      ["Key", ({ key }) => createLink("audit", { app, key, time, timezone }, key)],
      ["Inputs", (workload) => formatCount(workload.input_tail), true],
      ["Status", ({ key, problems }) => createLink("workload", { app, key, timezone }, problems[0]?.cause ?? "No problem")],
    ], workloads.sort((left, right) => left.key.localeCompare(right.key, "en", { numeric: true }))),
    (hasMore || cursor) && createNote("The pages are in no order, and each is sorted by itself. Search for a part of a key to find it."),
    hasMore && createElement("button.secondary", { id: "next-workloads", "data-url": nextUrl }, "More workloads")));
}

async function showWorkload(signal, view) {
  const { app, key, time, timezone } = view;
  const path = createPath(app, key);
  // A token with a key prefix may search for a part of a key that it may not describe.
  const workload = await fetchJson(signal, path).catch((error) =>
    ["permission_denied", "not_found"].includes(error.code) ? null : Promise.reject(error));
  if (!workload?.input_tail) {
    const message = workload ? `The key "${key}" has no inputs in ${app}.` : `This token sees no workload "${key}" in ${app}.`;
    return showWorkloads(signal, { ...view, search: key }, createElement("p.notice.warning", {}, message));
  }
  if (!time) view.offset ??= workload.next_input_offset;
  // The URL now names this state for anyone, at any time and in any zone.
  history.replaceState(null, "", createUrl("audit", view));
  const notice = (workload.pause || workload.input_tail > workload.next_input_offset) && createBacklogNotice(view, workload);
  const timeout = setTimeout(() => signal.aborted || replaceContent("workloads", notice), SLOW_STATE_MS);
  const state = await fetchState(signal, path, view).catch((error) => Promise.reject(Object.assign(error, { notice }))).finally(() => clearTimeout(timeout));
  // The last input of the state, or else the first one after it. It can be trimmed, or in an unavailable archive.
  const [input] = await collectLines(streamLines(signal, `${path}/inputs`, { from: Math.max(0, state.offset - 1), limit: 1 })).catch(() => []);
  signal.throwIfAborted();
  replaceContent("workloads");
  replaceContent("state-card", createState(view, workload, state, input && formatTime(input.timestamp, timezone)));
  if (result.hidden || state.offset !== shown.offset) replaceContent("inputs", createNote("Replaying…"));
  if (result.hidden || view.find !== shown.view.find) replaceContent("matches", view.find && createNote("Searching…"));
  jumpForm.elements.offset.max = Math.max(state.offset, workload.input_tail) - 1;
  [shown, result.hidden, evidenceForm.inert] = [{ view, offset: state.offset, time: state.time }, false, false];
  const showErrorIn = (id) => (error) => signal.aborted || replaceContent(id, createElement("p.notice.failure", { role: "alert" }, error.message));
  await Promise.all([
    showInputs(signal, view, state, Math.max(state.offset, workload.next_input_offset)).catch(showErrorIn("inputs")),
    view.find && showMatches(signal, view, workload).catch(showErrorIn("matches")),
  ]);
  signal.throwIfAborted();
  if (scrollsToInputs) document.getElementById("inputs").scrollIntoView();
  scrollsToInputs = false;
}

function createBacklogNotice({ app, key, timezone }, { next_input_offset: offset, input_tail, pause }) {
  return createElement("p.notice.warning", {},
    `The workload is ${pause ? "paused" : "behind"}, and has processed ${formatCount(offset)} of ${formatCount(input_tail)} inputs. `,
    createLink("audit", { app, key, timezone, offset }, "Show its last processed state"));
}

function createState({ app, key, timezone }, workload, state, inputTime) {
  const waitingCount = workload.input_tail - workload.next_input_offset;
  const title = state.offset > 0 ? `State after ${formatCount(state.offset)} of ${formatCount(Math.max(state.offset, workload.input_tail))} inputs`
    : state.time ? "No inputs at that time" : "No processed inputs";
  return [
    createElement("h2", {}, title),
    createElement("p", {}, createLink("workload", { app, key, timezone }, `${app} / ${key}`)),
    state.time && createElement("p", {}, `At ${formatTime(state.time, timezone)}`),
    inputTime && createNote(`Its ${state.offset > 0 ? "last" : "first"} input was at `, createElement("time", {}, inputTime)),
    state.fired_timer_count > 0 && createNote(`Timers that fired since that input and are included: ${formatCount(state.fired_timer_count)}`),
    state.unfired_timer_count > 0 && createElement("p.notice.warning", {},
      `Timers that were due by then and are not included: ${formatCount(state.unfired_timer_count)}`),
    (waitingCount > 0 || workload.pause) && createElement("p.notice.warning", {},
      `Saved inputs that wait to be processed: ${formatCount(waitingCount)}. `, workload.problems[0]?.cause),
    state.queryError && createElement("p.notice.failure", {}, `The state cannot be shown: ${state.queryError}`),
    state.offset > 0 && !state.queryError && [
      createElement("pre", { id: "state" }, state.lacks_query ? "The module does not export query." : formatJson(state.state, 2)),
      createNote(`Deployment ${state.deployment}, digest `, createElement("code", {}, state.digest)),
    ],
  ];
}

function openView(view) {
  history.pushState(null, "", createUrl("audit", view));
  dispatchEvent(new Event("hashchange"));
}

/** Passes the form's values and the name of its button to `handle`. Only a key keeps surrounding spaces. */
function handleSubmit(form, handle) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const values = [...new FormData(form)].map(([name, value]) => [name, name === "key" ? value : value.trim()]);
    handle(Object.fromEntries(values), event.submitter?.name);
  });
}

handleSubmit(selectionForm, ({ app, key, time, timezone }, action) => {
  const previous = shown.view;
  const changesOnlyZone = !result.hidden && app === previous.app && key === previous.key && time === (previous.time ?? "") && timezone !== previous.timezone;
  if (action === "states") downloadFile("states", { app, time, timezone });
  else if (!action && changesOnlyZone) openView({ ...previous, timezone });
  else openView({ app, [action === "search" ? "search" : "key"]: key, time, timezone });
});
handleSubmit(findForm, ({ find }) => openView({ ...shown.view, find, find_from: null }));
handleSubmit(jumpForm, ({ offset }) => openView({ ...shown.view, offset: Number(offset) + 1, time: null, end: null }));
handleSubmit(evidenceForm, ({ from, to }, kind) => downloadFile(kind, { ...shown.view, from, to: to || (shown.time ?? shown.offset) }));
document.getElementById("matches").addEventListener("click", ({ target }) => (scrollsToInputs = target.matches("td a")));
addEventListener("tokenchange", () => {
  result.hidden = true;
  replaceContent("workloads");
});
replaceContent("timezones", ["UTC", ...Intl.supportedValuesOf("timeZone")].map((value) => createElement("option", { value })));
