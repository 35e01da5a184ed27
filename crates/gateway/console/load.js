// The load page: the headroom, and the busiest applications, workloads and agents.

import { fetchResponse } from "./api.js";
import { createCard, createElement, createLink, createNote, createTable, createTiles, replaceContent } from "./dom.js";
import { formatBytes, formatCount, formatMicroseconds, formatMilliseconds } from "./format.js";
import { pollPage } from "./polling.js";

const formatCores = (cores) => cores.toFixed(2);
const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;

export function showLoadPage(pageSignal, { app }) {
  return pollPage(document.getElementById("load"), pageSignal, async (signal) => {
    const report = await (await fetchResponse(signal, "/v1/load", { app })).json();
    signal.throwIfAborted();
    replaceContent("load",
      createElement("div.stack", {},
        report.advice.map(({ cause, action }) => createElement("p.notice.warning", {}, createElement("strong", {}, cause), createElement("br"), action)),
        report.missing_shard_count > 0 && createElement("p.notice.warning", {}, `The workloads of ${report.missing_shard_count} shards that do not answer are missing.`)),
      report.headroom ? createHeadroom(report.headroom) : createElement("p.notice.warning", {}, "No agent reports its load."),
      createCard("Applications", createApplications(report.applications), app && createLink("load", {}, "Show all applications")),
      createCard("Busiest workloads", createWorkloads(report.workloads)),
      createCard("Agents", createAgents(report.agents)),
      createNote("Means over the last 5 to 10 s."));
  });
}

function createHeadroom({ busy_cores, capacity_cores, utilization, spare_cores, state_bytes, memory_budget_bytes, zone_loss }) {
  const addDetail = (value, detail) => [value, createElement("small.muted", {}, detail)];
  return createTiles({
    "Agents busy": addDetail(formatPercent(utilization), `${formatCores(busy_cores)} of ${formatCores(capacity_cores)} cores`),
    "Cores to spare": addDetail(spare_cores.toFixed(1), "until 85% are busy"),
    "States in memory": addDetail(formatBytes(state_bytes), `of ${formatBytes(memory_budget_bytes)}`),
    "Loss of a zone": !zone_loss ? "one zone"
      : addDetail(zone_loss.is_tolerated ? "tolerated" : "not tolerated", `${formatPercent(zone_loss.utilization)} busy without ${zone_loss.zone}`),
  });
}

function createApplications(applications) {
  return createTable([
    ["Application", ({ name }) => createLink("load", { app: name }, name)],
    ["Inputs/s", (app) => formatCount(app.inputs_per_s), true],
    ["Cores", (app) => formatCores(app.cpu_cores), true],
    ["CPU per input", (app) => (app.cpu_us_per_input == null ? "–" : formatMicroseconds(app.cpu_us_per_input)), true],
    ["Memory", (app) => formatBytes(app.memory_bytes), true],
  ], applications);
}

function createWorkloads(workloads) {
  return workloads.length === 0 ? createNote("No workload uses a measurable amount of CPU time.") : createTable([
    ["Application", (workload) => workload.app],
    ["Key", ({ app, key }) => createLink("workload", { app, key }, key)],
    ["Owner", (workload) => workload.owner ?? "none"],
    ["Inputs/s", (workload) => formatCount(workload.inputs_per_s), true],
    ["Cores", (workload) => formatCores(workload.cpu_cores), true],
    ["Waiting", (workload) => formatMicroseconds(workload.waiting_us), true],
    ["Folding", (workload) => formatMicroseconds(workload.folding_us), true],
    ["Committing", (workload) => formatMicroseconds(workload.committing_us), true],
    ["Memory", (workload) => formatBytes(workload.memory_bytes), true],
  ], workloads);
}

function createAgents(agents) {
  return createTable([
    ["Agent", (agent) => `${agent.id}${agent.is_draining ? " · draining" : ""}`],
    ["Zone", (agent) => agent.zone],
    ["Busy", (agent) => formatPercent(agent.utilization), true],
    ["Cores", (agent) => `${formatCores(agent.busy_cores)} of ${formatCores(agent.capacity_cores)}`, true],
    ["Oldest input", (agent) => formatMilliseconds(agent.wait_ms), true],
    ["Memory", (agent) => `${formatBytes(agent.memory_bytes)} of ${formatBytes(agent.memory_budget_bytes)}`, true],
  ], agents);
}
