// The cluster page. Rates and latencies are differences between consecutive status reports.

import { fetchJson } from "./api.js";
import { createAuditUrl } from "./audit.js";
import { createElement, createTable, formatCount, formatMilliseconds, replaceContent, showError } from "./dom.js";
import { drawPlot, WINDOW_MS } from "./plot.js";

const POLL_INTERVAL_MS = 1000;
const STATE_TONES = { up: ".healthy", no_lease: ".warning", draining: ".warning", degraded: ".warning", unreachable: ".failure" };
const page = document.getElementById("cluster");
let isPolling = false;
let previousReport = null;
let samples = [];

/** Polls until the page is hidden. */
export async function startClusterPolling() {
  if (isPolling) return;
  isPolling = true;
  while (!page.hidden) {
    const delay = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    try {
      const report = await fetchJson("/v1/status");
      if (page.hidden) break;
      addSample(report);
      showReport(report);
      showError(null);
    } catch (error) {
      showError(error.message);
      replaceContent("health");
    }
    await delay;
  }
  isPolling = false;
}

function addSample(report) {
  const timeMs = Date.parse(report.time);
  const elapsedMs = timeMs - Date.parse(previousReport?.time);
  if (elapsedMs <= 0) return;
  if (previousReport) {
    const pairs = report.shards.map((shard, index) => [shard, previousReport.shards[index]])
      .filter((pair) => pair.every((shard) => shard?.counts));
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
    ? createElement("p.notice.healthy", {}, createElement("strong", {}, "Healthy. "), "Every shard has a leader and every node answers.")
    : report.problems.map(({ cause, action }) =>
      createElement("p.notice.failure", {}, createElement("strong", {}, cause), createElement("br"), action)));
  replaceContent("throttles", report.throttles.map(({ description }) => createElement("p.notice", {}, description)));

  const tiles = {
    Workloads: "workload_count", Inputs: "input_count", "Waiting inputs": "waiting_input_count",
    Outputs: "output_count", Rejections: "rejection_count", Divergences: "divergence_count",
  };
  replaceContent("totals", Object.entries(tiles).map(([label, field]) => createElement("div.card", {},
    createElement("span.muted", {}, label), createElement("strong", { id: field }, formatCount(report.totals[field])))));

  drawPlot(document.getElementById("rate-plot"), samples, { inputs: "Inputs/s", outputs: "Outputs/s" }, formatCount);
  drawPlot(document.getElementById("latency-plot"), samples, { p50: "p50", p99: "p99" }, formatMilliseconds);

  replaceContent("lagging", report.lagging_workloads.length === 0
    ? createElement("p.muted", {}, "No input is waiting.")
    : createTable([
      ["Application", (workload) => workload.app],
      ["Key", ({ app, key }) => createElement("a", { href: createAuditUrl({ app, key }) }, key)],
      ["Waiting inputs", (workload) => formatCount(workload.input_tail - workload.next_input_offset), true],
      ["Without progress", (workload) => formatMilliseconds(workload.stall_ms), true],
      ["Owner", (workload) => workload.owner ?? "none"],
      ["Cause", (workload) => workload.problems[0]?.cause ?? "in progress"],
    ], report.lagging_workloads));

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
  replaceContent("agents", report.agents.map((agent) =>
    createElement(`span.chip${STATE_TONES[agent.state]}`, { title: `${agent.address}, ${agent.leased_shard_count} leases` },
      agent.state === "up" ? agent.id : `${agent.id} · ${agent.state.replace("_", " ")}`)));
}
