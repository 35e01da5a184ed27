// The workload page: its nodes, lag, pause, problems, rejections and deployments.

import { collectLines, createPath, fetchJson, readWithinHorizon, streamLines } from "./api.js";
import { createCard, createElement, createLink, createNote, createProblem, createTable, createTiles, replaceContent } from "./dom.js";
import { formatBytes, formatCount, formatMicroseconds, formatMilliseconds, formatPayload, formatTime } from "./format.js";
import { createRecord } from "./inputs.js";
import { formatJson } from "./json.js";
import { pollPage } from "./polling.js";

const MAX_REJECTION_COUNT = 20;
const SCANNED_OUTPUT_COUNT = 1000;

export function showWorkloadPage(pageSignal, { app, key, timezone }) {
  const view = { app, key, timezone };
  let rejections = {};
  return pollPage(document.getElementById("workload"), pageSignal, async (signal) => {
    const workload = await fetchJson(signal, createPath(app, key));
    const deployments = await fetchJson(signal, `${createPath(app)}/deployments`, { key });
    const [pausingInput] = !workload.pause ? []
      : await collectLines(streamLines(signal, `${createPath(app, key)}/inputs`, { from: workload.pause.offset, limit: 1, encoding: "text" }))
        .catch((error) => [{ error }]);
    const version = JSON.stringify([workload.output_tail, workload.problems]);
    if (version !== rejections.version) {
      rejections = await fetchRejections(signal, view, workload.output_tail).then(
        (create) => ({ create, version }),
        (error) => ({ create: () => createNote(error.message) }));
    }
    signal.throwIfAborted();
    replaceContent("workload",
      createElement("div.toolbar", {}, createElement("h1", {}, `${app} / ${key}`), createLink("audit", view, "State and history")),
      workload.input_tail === 0 ? createElement("p.notice.warning", {}, `The key "${key}" has no inputs in ${app}.`) : [
        createElement("div.stack", {}, workload.problems.map(createProblem),
          workload.problems.length === 0
            && (workload.cost?.advice ? createProblem(workload.cost.advice) : createElement("p.notice.healthy.live", {}, "No problem."))),
        createSummary(workload, pausingInput, timezone),
        createCard("Rejections", rejections.create()),
        createCard("Deployments", createDeployments(deployments, timezone)),
      ]);
  });
}

function createPausingInput(input) {
  if (!input) return "None";
  if (!input.error) return createRecord(formatPayload(input));
  return input.error.code === "permission_denied" ? "This token may not read inputs." : `Unknown: ${input.error.message}`;
}

function createSummary(workload, pausingInput, timezone) {
  const tiles = {
    Owner: workload.owner ?? "none",
    "Saved inputs": formatCount(workload.input_tail),
    "Processed inputs": formatCount(workload.next_input_offset),
    "Waiting inputs": formatCount(workload.input_tail - workload.next_input_offset),
    "Without progress": workload.pause ? "paused" : formatMilliseconds(workload.stall_ms),
    Outputs: formatCount(workload.output_tail),
  };
  return createElement("div.stack", {},
    createTiles(tiles),
    createNote(`Shard ${workload.shard} on ${workload.log_replicas.join(", ")}, led by ${workload.log_leader}. Standby agent: ${workload.standby ?? "none"}.`),
    workload.cost && createCard("Time of an input", createTable([
      ["Waiting", (cost) => formatMicroseconds(cost.waiting_us), true],
      ["Folding", (cost) => formatMicroseconds(cost.folding_us), true],
      ["Committing", (cost) => formatMicroseconds(cost.committing_us), true],
      ["Memory", (cost) => formatBytes(cost.memory_bytes), true],
    ], [workload.cost])),
    workload.pause && createCard("Pause", createTable([
      ["At input", (pause) => pause.offset],
      ["Since", (pause) => formatTime(pause.paused_at, timezone)],
      ["Cause", (pause) => pause.cause],
      ["Reason", (pause) => pause.reason],
      ["Next input", () => createPausingInput(pausingInput)],
    ], [workload.pause])));
}

/** Returns a function that creates the list of the open faults and the recent rejections. */
async function fetchRejections(signal, view, outputTail) {
  const { app, key } = view;
  const faults = await collectLines(streamLines(signal, `${createPath(app)}/rejections`, { key }), MAX_REJECTION_COUNT);
  const recent = [];
  for (let offset = Math.max(0, outputTail - SCANNED_OUTPUT_COUNT); offset < outputTail; ) {
    const outputs = await readWithinHorizon(offset, (from) =>
      collectLines(streamLines(signal, `${createPath(app, key)}/outputs`, { from, limit: SCANNED_OUTPUT_COUNT })));
    recent.push(...outputs.filter(({ rejected }) => rejected).map(({ input_offset, timer_id, rejected }) => ({ input_offset, timer_id, ...rejected })));
    offset = (outputs.at(-1)?.offset ?? outputTail) + 1;
  }
  const isListed = (row) => faults.some((fault) => fault.input_offset === row.input_offset && fault.timer_id === row.timer_id);
  const rows = [...recent.slice(-MAX_REJECTION_COUNT).filter((row) => !isListed(row)), ...faults].sort((left, right) => right.input_offset - left.input_offset);
  const scope = `the last ${formatCount(SCANNED_OUTPUT_COUNT)} outputs`;
  return () => (rows.length === 0 ? createNote(`No open fault, and no rejection in ${scope}.`) : [
    createTable([
      ["Input", ({ input_offset, timer_id }) => [timer_id != null && `Timer ${formatJson(timer_id)} before `,
        createLink("audit", { ...view, offset: input_offset + 1 }, `Input ${input_offset}`)]],
      ["Kind", ({ kind }) => (kind ? createElement("span.chip.failure", {}, `open ${kind}`) : "rejected")],
      ["Reason", ({ reason }) => reason],
    ], rows),
    createNote(`Up to ${MAX_REJECTION_COUNT} open faults, and the latest ${MAX_REJECTION_COUNT} rejections in ${scope}.`),
  ]);
}

function createDeployments(deployments, timezone) {
  const describeEffect = ({ input_offset, migration_failure }) =>
    migration_failure != null ? `Migration failed at input ${input_offset}: ${migration_failure}`
    : input_offset != null ? `From input ${input_offset}` : "Governs no input";
  return createTable([
    ["Deployment", ({ id, canary, withdrawn_by }) => `${id}${canary ? ", canary" : ""}${withdrawn_by ? `, withdrawn by ${withdrawn_by}` : ""}`],
    ["Created", (deployment) => formatTime(deployment.created_at, timezone)],
    ["Module", ({ module_hash }) => createElement("code", { title: module_hash }, module_hash.slice(0, 16))],
    ["In this workload", describeEffect],
  ], deployments.reverse());
}
