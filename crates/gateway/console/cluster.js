// The cluster page. Rates and latencies are differences between consecutive status reports.

import { fetchResponse } from "./api.js";
import { createElement, createLink, createNote, createProblem, createTable, replaceContent } from "./dom.js";
import { formatCount, formatMilliseconds } from "./format.js";
import { drawPlot, WINDOW_MS } from "./plot.js";
import { pollPage } from "./polling.js";

const STATE_TONES = { up: ".healthy", no_lease: ".warning", draining: ".warning", degraded: ".warning", unreachable: ".failure", unknown: "" };
/** The plots have a gap between reports that are further apart. */
const MAX_SAMPLE_INTERVAL_MS = 5000;
/** Every input waits briefly, so a shorter wait is not lag. */
const MIN_LAG_MS = 1000;
const page = document.getElementById("cluster");
let previousReport = null;
let samples = [];

/** Returns null for a token with a scope, which gets the audit page instead. */
export async function fetchStatus(signal) {
  try {
    return await (await fetchResponse(signal, "/v1/status")).json();
  } catch (error) {
    if (error.code !== "permission_denied") throw error;
    for (const id of ["cluster-link", "load-link"]) document.getElementById(id).hidden = true;
    if (!page.hidden) location.replace("#audit");
    return null;
  }
}

export function showClusterPage(pageSignal) {
  return pollPage(page, pageSignal, async (signal) => {
    const report = await fetchStatus(signal);
    if (report == null) return;
    addSample(report);
    showReport(report);
  });
}

function addSample(report) {
  const timeMs = Date.parse(report.time);
  const elapsedMs = timeMs - Date.parse(previousReport?.time);
  if (elapsedMs <= 0) return;
  if (previousReport) {
    const isComparable = elapsedMs <= MAX_SAMPLE_INTERVAL_MS && [...report.shards, ...previousReport.shards].every((shard) => shard.counts);
    const pairs = isComparable ? report.shards.map((shard, index) => [shard, previousReport.shards[index]]) : [];
    const computeRate = (field) => pairs.length === 0 ? null
      : pairs.reduce((sum, [now, before]) => sum + now.counts[field] - before.counts[field], 0) * 1000 / elapsedMs;
    // A new leader starts its latency counts at zero.
    const latencyCounts = report.latency_bounds_ms.map((_, bucket) => pairs
      .filter(([now, before]) => now.leader === before.leader)
      .reduce((sum, [now, before]) => sum + Math.max(0, now.latency_counts[bucket] - before.latency_counts[bucket]), 0));
    samples = samples.filter((sample) => timeMs - sample.timeMs <= WINDOW_MS);
    samples.push({
      timeMs,
      inputs: computeRate("input_count"),
      outputs: computeRate("output_count"),
      p50: findQuantile(latencyCounts, report.latency_bounds_ms, 0.5),
      p99: findQuantile(latencyCounts, report.latency_bounds_ms, 0.99),
    });
  }
  previousReport = report;
}

/** Returns the upper bound of the bucket that contains `quantile`, or null without samples. */
function findQuantile(counts, bounds, quantile) {
  let remaining = quantile * counts.reduce((sum, count) => sum + count, 0);
  return remaining > 0 ? bounds[counts.findIndex((count) => (remaining -= count) <= 0)] : null;
}

function showReport(report) {
  replaceContent("health", report.problems.length === 0
    ? createElement("p.notice.healthy.live", {}, createElement("strong", {}, "Healthy. "), "Every shard has a leader and every node answers.")
    : report.problems.map(createProblem));
  replaceContent("throttles", report.throttles.map(({ description }) => createElement("p.notice", {}, description)),
    report.warnings.map(({ cause, action }) => createElement("p.notice", {}, `${cause} ${action}`)));

  const silentShardCount = report.shards.filter((shard) => !shard.counts).length;
  const formatTotal = (count) => (silentShardCount === 0 ? formatCount(count) : count > 0 ? ["unknown", createElement("small.muted", {}, ` at least ${formatCount(count)}`)] : "unknown");
  const tiles = {
    Workloads: "workload_count", Inputs: "input_count", "Waiting inputs": "waiting_input_count",
    Outputs: "output_count", Rejections: "rejection_count", Divergences: "divergence_count",
  };
  replaceContent("totals", Object.entries(tiles).map(([label, field]) => createElement("div.card", {},
    createElement("span.muted", {}, label), createElement("strong", { id: field }, formatTotal(report.totals[field])))));

  drawPlot(document.getElementById("rate-plot"), samples, { inputs: "Inputs/s", outputs: "Outputs/s" }, formatCount);
  drawPlot(document.getElementById("latency-plot"), samples, { p50: "p50", p99: "p99" }, formatMilliseconds);

  // Similar waits are in the order of their names, so that the rows rarely move.
  const rankWait = (workload) => Math.floor(Math.log2(1 + workload.wait_ms));
  const workloads = [...report.lagging_workloads.filter((workload) => workload.wait_ms >= MIN_LAG_MS), ...report.paused_workloads]
    .sort((left, right) => rankWait(right) - rankWait(left) || left.app.localeCompare(right.app) || left.key.localeCompare(right.key, "en", { numeric: true }));
  const waitingCount = report.totals.waiting_input_count;
  const note = silentShardCount > 0 ? `Unknown for the ${silentShardCount} of ${report.shards.length} shards that do not answer.`
    : workloads.length === 0 && (waitingCount === 0 ? "No input is waiting." : `${formatCount(waitingCount)} inputs are waiting, none for over a second.`);
  replaceContent("lagging",
    workloads.length > 0 && createTable([
      ["Application", (workload) => workload.app],
      ["Key", ({ app, key }) => createLink("workload", { app, key }, key)],
      ["Waiting inputs", (workload) => formatCount(workload.input_tail - workload.next_input_offset), true],
      ["Oldest input", (workload) => (workload.pause ? "paused" : formatMilliseconds(workload.wait_ms)), true],
      ["Without progress", (workload) => (workload.pause ? "paused" : formatMilliseconds(workload.stall_ms)), true],
      ["Owner", (workload) => workload.owner ?? "none"],
      ["Cause", (workload) => workload.problems[0]?.cause ?? workload.cost?.advice?.cause ?? "in progress"],
    ], workloads),
    workloads.length > 0 && createNote("A selection: the workloads with the oldest waiting inputs, and some paused ones. ",
      `In all, ${formatCount(waitingCount)} inputs are waiting.`),
    note && createNote(note));

  const formatGibibytes = (bytes) => (bytes == null ? "–" : `${(bytes / 2 ** 30).toFixed(1)} GiB`);
  replaceContent("log-nodes", createTable([
    ["Node", (node) => node.id],
    ["State", (node) => createElement(`span.chip${STATE_TONES[node.state]}`, {}, node.state)],
    ["Zone", (node) => node.zone],
    ["Address", (node) => node.address],
    ["Replicas", (node) => node.replica_count, true],
    ["Leads", (node) => node.led_shard_count, true],
    ["Free disk", (node) => formatGibibytes(node.available_disk_bytes), true],
  ], report.log_nodes));

  replaceContent("shards", report.shards.map((shard) =>
    createElement(`span.chip.${!shard.counts ? "failure" : shard.agent_count === 0 ? "warning" : "healthy"}`, { title: shard.error ?? `${shard.agent_count} agents` },
      `${shard.id} · ${shard.counts ? shard.leader : "unavailable"}`)));
  replaceContent("agents", report.agents.map((agent) => {
    // Only the shards know an agent's leases.
    const state = agent.state === "no_lease" && silentShardCount > 0 ? "unknown" : agent.state;
    return createElement(`span.chip${STATE_TONES[state]}`, { title: `${agent.address}, ${agent.leased_shard_count} leases` },
      state === "up" ? agent.id : `${agent.id} · ${state.replace("_", " ")}`);
  }));
}
