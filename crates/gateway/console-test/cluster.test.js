// The cluster page and the workload page, while nodes fail.

import assert from "node:assert/strict";
import { before, test } from "node:test";
import {
  appendPayments, checkLayout, cluster, createFees, deployExample, MARKUP, openBrowser, page, sendRequest, signalNodes, signIn,
  startCluster, waitForText, waitUntil,
} from "./fixture.js";

before(async () => {
  await startCluster("--agents", "4");
  await deployExample("ledger");
  await openBrowser();
});

test("refuses a wrong token and accepts the right one", async () => {
  await page.goto(cluster.url);
  await signIn("wrong");
  await waitForText("wrong, expired or revoked", "#error");
  await checkLayout("sign-in");
  await signIn(cluster.token);
  await waitForText("Healthy.");
});

test("plots the rate and the latency of live traffic", async () => {
  let inputCount = 0;
  await waitUntil("the latency plot has five points", async () => {
    inputCount += (await appendPayments(`merchant-${inputCount % 41}`, createFees(inputCount, 100))).length;
    return (await page.locator("#latency-plot path.series-1").getAttribute("d")).split(/[ML]/).length > 5;
  });
  assert.match(await page.locator("#rate-plot .legend").innerText(), /Inputs\/s [1-9]/);
  await checkLayout("cluster");
  await page.locator("#output_count").getByText(inputCount.toLocaleString("en-US"), { exact: true }).waitFor();
});

test("shows the load, and the time of the busiest workload", async () => {
  await page.getByRole("link", { name: "Load" }).click();
  const link = page.locator("#load").getByRole("link", { name: "busy" });
  let inputCount = 0;
  await waitUntil("the workload is listed", async () => {
    inputCount += (await appendPayments("busy", createFees(inputCount, 1000))).length;
    return link.isVisible();
  });
  assert.match(await page.locator("#load").innerText(), /Loss of a zone\s+(not )?tolerated[^]*ledger\s+[1-9][^]*agent-3/);
  await checkLayout("load");
  await page.goto(`${cluster.url}/#workload?app=ledger&key=busy`);
  await waitForText("Time of an input", "#workload");
  await page.getByRole("link", { name: "Cluster" }).click();
  await waitForText("Healthy.");
});

test("shows the age of the data while the gateway is frozen", async () => {
  signalNodes("gateway", 0, 1, "SIGSTOP");
  try {
    await waitForText(/This data is \d+ s old/);
    assert.equal(await page.getByText("Healthy.").isVisible(), false);
    await checkLayout("cluster-stale");
  } finally {
    signalNodes("gateway", 0, 1, "SIGCONT");
  }
  await waitForText("Healthy.");
  await page.locator("#data-age").waitFor({ state: "hidden" });
});

test("shows a workload's pause, lag, rejections and deployments", async () => {
  await appendPayments("4711", [...createFees(1, 25), "malformed"]);
  await sendRequest("POST", "/v1/apps/ledger/pause?key=4711");
  await appendPayments("4711", createFees(26, 1), "");
  await sendRequest("POST", "/v1/apps/ledger/resume?key=4711&skip_input=true");
  await sendRequest("GET", "/v1/apps/ledger/workloads/4711/query");
  await sendRequest("POST", "/v1/apps/ledger/pause?key=4711");
  await appendPayments("4711", createFees(27, 23), "");
  await page.locator("#lagging").getByRole("link", { name: "4711" }).click();
  await waitForText("paused at input offset 27", "#workload");
  const text = await page.locator("#workload").innerText();
  for (const expected of [/Owner\s+agent-\d/, /Waiting inputs\s+23/, /operator/, /Input 26\s+open skip/, /Input 25\s+rejected/, /From input 0/]) {
    assert.match(text, expected);
  }
  await checkLayout("workload");
  await page.getByRole("link", { name: "State and history" }).click();
  await waitForText("State after 27 of 50 inputs");
  await waitForText("wait to be processed: 23");
});

test("keeps the keyboard focus on a link while its row changes and moves", async () => {
  await page.emulateMedia({ colorScheme: "dark" });
  await page.getByRole("link", { name: "Cluster" }).click();
  const link = page.locator("#lagging").getByRole("link", { name: "4711" });
  await link.focus();
  signalNodes("agent", 0, Infinity, "SIGKILL");
  await appendPayments(MARKUP, createFees(1, 1), "");
  await waitForText(MARKUP, "#lagging tbody tr:first-child");
  assert.ok(await link.evaluate((element) => element === document.activeElement));
});

test("names a stalled workload and a failed node", async () => {
  signalNodes("log", 0, 1, "SIGKILL");
  await waitForText("log-0 does not answer.");
  await waitForText(/No agent holds a lease|has committed no step/, "#lagging");
  await checkLayout("cluster-degraded");
  await page.locator("#lagging").getByRole("link", { name: MARKUP }).click();
  await waitForText(/No agent holds a lease|has committed no step/, "#workload");
  await page.getByRole("link", { name: "State and history" }).click();
  await waitForText("No processed inputs");
  assert.equal(await page.getByLabel("Workload key").inputValue(), MARKUP);
  assert.equal(await page.title(), `ledger / ${MARKUP} · Audit · Tailfold`);
});

test("marks the totals as unknown without a majority of log nodes", async () => {
  await page.getByRole("link", { name: "Cluster" }).click();
  signalNodes("log", 1, 2, "SIGKILL");
  await waitForText(/Unknown for the (\d+) of \1 shards/, "#lagging");
  assert.deepEqual(await page.locator("#totals strong").allInnerTexts(), Array(6).fill("unknown"));
  assert.match(await page.locator("#rate-plot .legend").innerText(), /Inputs\/s –/);
  await checkLayout("cluster-unknown");
});
