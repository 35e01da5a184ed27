// The audit page: one workload's state at a time, the inputs behind it and what each changed.

import { fetchJson } from "./api.js";
import { createElement, formatCount, replaceContent, showError } from "./dom.js";

const PAGE_SIZE = 20;
const form = document.getElementById("audit-form");
const localTimezone = Intl.DateTimeFormat().resolvedOptions().timeZone;
/** Identifies the latest request, so that a slower earlier one does not replace its result. */
let requestNumber = 0;

export function createAuditUrl(parameters) {
  return `#audit?${new URLSearchParams(parameters)}`;
}

/** `parameters` has the form's fields, and `offset` after paging. */
export async function showAuditPage(parameters) {
  const ownNumber = ++requestNumber;
  for (const name of ["app", "key", "time"]) form.elements[name].value = parameters[name] ?? "";
  form.elements.timezone.value = parameters.timezone ?? localTimezone;
  replaceContent("audit-result");
  listApplications();
  if (!parameters.app || !parameters.key) return;
  replaceContent("audit-result", createElement("p.muted", {}, "Replaying…"));
  try {
    const result = await createResult(parameters);
    if (ownNumber === requestNumber) replaceContent("audit-result", result);
  } catch (error) {
    if (ownNumber !== requestNumber) return;
    replaceContent("audit-result");
    showError(error.message);
  }
}

async function listApplications() {
  const applications = await fetchJson("/v1/apps").catch((error) => showError(error.message)) ?? [];
  replaceContent("applications", applications.map(({ name }) => createElement("option", { value: name })));
  form.elements.app.value ||= applications[0]?.name ?? "";
}

async function createResult({ app, key, time, timezone = localTimezone, offset }) {
  const path = `/v1/apps/${encodeURIComponent(app)}/workloads/${encodeURIComponent(key)}`;
  const point = offset ? { offset } : time ? { time, timezone } : {};
  const [state, earliest, workload] = await Promise.all([
    fetchJson(`${path}/state`, point),
    fetchJson(`${path}/state`, { offset: "earliest" }),
    fetchJson(path),
  ]);
  const from = Math.max(earliest.offset, state.offset - PAGE_SIZE);
  const inputs = [];
  for (let next = from; next < state.offset; ) {
    const explanation = await fetchJson(`${path}/explain`, { from: next, to: state.offset });
    inputs.push(...explanation.inputs);
    next = explanation.next_offset;
  }
  const createPageButton = (label, target, isEnabled) => {
    const button = createElement("button.secondary", isEnabled ? {} : { disabled: "" }, label);
    button.addEventListener("click", () => (location.hash = createAuditUrl({ app, key, timezone, offset: target })));
    return button;
  };
  const processedCount = workload.next_input_offset;
  return createElement("div.audit-columns", {},
    createElement("div.card.state", {},
      createElement("h2", {}, `State after ${formatCount(state.offset)} of ${formatCount(processedCount)} inputs`),
      createElement("p.muted", {}, `Deployment ${state.deployment}, digest `, createElement("code", {}, state.digest)),
      createElement("pre", { id: "state" },
        state.state == null ? "The module does not export query." : JSON.stringify(state.state, null, 2))),
    createElement("div.card", {},
      createElement("h2", {}, "Inputs behind this state", createElement("span.muted", {}, "newest first")),
      inputs.length === 0 ? createElement("p.muted", {}, "No input precedes this state inside the audit horizon.") : null,
      inputs.reverse().map((input) => createStep(input, timezone)),
      createElement("div.pager", {},
        createPageButton("Earlier", from, from > earliest.offset),
        createPageButton("Later", Math.min(processedCount, state.offset + PAGE_SIZE), state.offset < processedCount))));
}

/** Formats as `2027-01-07 10:31:00.123456 CET`. A `Date` has no microseconds, so they are copied. */
function formatTime(timestamp, timeZone) {
  const text = new Date(timestamp).toLocaleString("sv-SE", { timeZone, timeZoneName: "short" });
  return text.replace(/:\d\d(?= )/, (seconds) => seconds + timestamp.slice(19, 26));
}

function createStep(input, timezone) {
  const createRow = (label, ...content) => [createElement("span.muted", {}, label), createElement("div", {}, ...content)];
  const migrations = input.migrations.map(({ deployment, failure }) => createElement("p", {},
    failure == null ? `Migrated to deployment ${deployment}` : `Migration to deployment ${deployment} failed: ${failure}`));
  return createElement("article.step", {},
    createElement("h3", {}, `Input ${input.offset}`,
      createElement("span.muted", { title: input.timestamp }, formatTime(input.timestamp, timezone)),
      createElement("span.muted", { title: input.module_hash }, `deployment ${input.deployment}`)),
    migrations.length > 0 ? createRow("Upgrade", migrations) : null,
    createRow("Input", createPayload(input)),
    createRow("Outputs", input.outputs.length > 0 ? input.outputs.map(createPayload) : "none"),
    createRow("Changes", input.changes == null ? "unavailable" : input.changes.length > 0 ? input.changes.map(createChange) : "none"));
}

function createPayload({ rejected, encoding, data }) {
  if (rejected) return createElement("pre", {}, createElement("span.chip.failure", {}, "rejected"), " ", rejected.reason);
  return createElement("pre", {}, encoding === "base64" ? [createElement("span.chip", {}, "base64"), " "] : null, data);
}

function createChange({ path, before, after }) {
  return createElement("pre", {}, `${path || "/"}  `,
    before === undefined ? "absent" : createElement("del", {}, JSON.stringify(before)),
    " → ",
    after === undefined ? "absent" : createElement("ins", {}, JSON.stringify(after)));
}

replaceContent("timezones",
  ["UTC", ...Intl.supportedValuesOf("timeZone")].map((value) => createElement("option", { value })));
form.addEventListener("submit", (event) => {
  event.preventDefault();
  const url = createAuditUrl(new FormData(form));
  if (url === location.hash) dispatchEvent(new Event("hashchange"));
  else location.hash = url;
});
