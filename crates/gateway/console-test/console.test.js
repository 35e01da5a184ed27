// Drives the console in Chromium against `tailfold dev`. Run it with scripts/test-console.sh.
// The tests share one cluster and one page, and run in order.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const MARKUP = '<img src=x onerror="document.title=1"><script>document.title=1</script>';
const directory = mkdtempSync(join(tmpdir(), "tailfold-console-"));
const browserErrors = [];
let dev, cluster, browser, page;

async function sendRequest(method, path, body) {
  const response = await fetch(cluster.url + path, { method, body, headers: { Authorization: `Bearer ${cluster.token}` } });
  const text = await response.text();
  assert.equal(response.status, 200, text);
  return text.trim().split("\n").map((line) => JSON.parse(line));
}

function appendPayments(key, payments) {
  return sendRequest("POST", "/v1/apps/ledger/inputs", payments.map((json) => JSON.stringify({ key, json })).join("\n"));
}

function saveScreenshot(name) {
  return page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`), fullPage: true });
}

function signalNodes(role, count, signal) {
  cluster.nodes.filter((node) => node.role === role).slice(0, count).forEach((node) => process.kill(node.pid, signal));
}

before(async () => {
  const options = ["--data-dir", directory, "--agents", "4"];
  dev = spawn(process.env.TAILFOLD_BINARY, ["dev", ...options], { stdio: ["ignore", "ignore", "inherit"] });
  while (!existsSync(join(directory, "cluster.json"))) {
    assert.equal(dev.exitCode, null, "tailfold dev exited");
    await sleep(100);
  }
  cluster = JSON.parse(readFileSync(join(directory, "cluster.json")));
  await sendRequest("PUT", "/v1/apps/ledger", readFileSync(new URL("../../../examples/modules/ledger.wasm", import.meta.url)));

  browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
  page = await browser.newPage({ viewport: { width: 1280, height: 800 }, timezoneId: "Europe/Berlin" });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => /Content Security Policy|TrustedHTML/.test(message.text()) && browserErrors.push(message.text()));
  page.on("request", (request) => {
    if (!request.url().startsWith(cluster.url) || request.url().includes(cluster.token)) browserErrors.push(request.url());
  });
});

afterEach(() => assert.deepEqual(browserErrors, []));

after(async () => {
  await browser?.close();
  if (dev.kill("SIGTERM")) await once(dev, "exit");
  rmSync(directory, { recursive: true });
});

test("refuses a wrong token and accepts the right one", async () => {
  await page.goto(cluster.url);
  await page.getByLabel("Token").fill("wrong");
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByRole("alert").getByText("unknown or revoked").waitFor();
  await saveScreenshot("sign-in");
  await page.getByLabel("Token").fill(cluster.token);
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.getByText("Healthy.").waitFor();
});

test("plots the rate and the latency of live traffic", async () => {
  let inputCount = 0;
  const countPoints = async (id) => (await page.locator(`#${id} path.series-1`).getAttribute("d")).split(/[ML]/).length - 1;
  while ((await countPoints("latency-plot")) < Number(process.env.PLOT_POINT_COUNT ?? 5)) {
    assert.ok(inputCount < 5_000_000, "the latency plot stays empty");
    const payments = Array.from({ length: 50 + (inputCount % 7) * 20 }, () => ({ type: "fee", payment_id: inputCount++, amount: 5 }));
    await appendPayments(`merchant-${inputCount % 41}`, payments);
    await sleep(20);
  }
  assert.match(await page.locator("#rate-plot .legend").innerText(), /Inputs\/s [1-9]/);
  await saveScreenshot("cluster");
  await page.locator("#output_count").getByText(inputCount.toLocaleString("en-US"), { exact: true }).waitFor();
});

test("shows the state at a time, the inputs behind it and their changes", async () => {
  const [, captured] = await appendPayments("4711", [
    { type: "authorize", payment_id: 1, amount: 2500 },
    { type: "capture", payment_id: 1 },
  ]);
  await sleep(5);
  await appendPayments("4711", [{ type: "refund", payment_id: 1, amount: 700 }, MARKUP]);
  const [expected] = await sendRequest("GET", `/v1/apps/ledger/workloads/4711/state?time=${captured.timestamp}`);

  await page.getByRole("link", { name: "Audit" }).click();
  await page.getByLabel("Application").fill("ledger");
  await page.getByLabel("Workload key").fill("4711");
  await page.getByLabel("Time (").fill("2999-01-01 10:31");
  await page.getByRole("button", { name: "Show state" }).click();
  await page.getByRole("alert").getByText("2999-01-01T09:31:00.000000Z is in the future").waitFor();
  await page.getByLabel("Time (").fill(captured.timestamp);
  await page.getByRole("button", { name: "Show state" }).click();
  assert.deepEqual(JSON.parse(await page.locator("#state").innerText()), expected.state);
  assert.equal(await page.locator(".step").count(), 2);
  assert.match(await page.locator(".step").first().innerText(), /"capture".*\/approved_count\s+1 → 2/s);

  await page.getByRole("button", { name: "Later" }).click();
  await page.getByText("State after 4 of 4 inputs").waitFor();
  assert.ok((await page.locator(".step").first().innerText()).includes(JSON.stringify(MARKUP)));
  assert.equal(await page.locator("main img, main script").count(), 0);
  await saveScreenshot("audit");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await page.setViewportSize({ width: 1280, height: 800 });
});

test("keeps every digit of a number that a double cannot hold", async () => {
  const body = "[20000000000000000500,0.12345678901234567891,-9007199254740993,2.5]";
  await page.route("**/numbers*", (route) => route.fulfill({ body }));
  const [text, lastType] = await page.evaluate(async () => {
    const { fetchJson } = await import(new URL("api.js", document.querySelector("script[src]").src));
    const numbers = await fetchJson("/numbers");
    return [JSON.stringify(numbers), typeof numbers.at(-1)];
  });
  assert.deepEqual([text, lastType], [body, "number"]);
});

test("names a stalled workload and a failed node", async () => {
  await page.emulateMedia({ colorScheme: "dark" });
  await page.getByRole("link", { name: "Cluster" }).click();
  signalNodes("agent", Infinity, "SIGKILL");
  signalNodes("log", 1, "SIGKILL");
  await appendPayments(MARKUP, [{ type: "fee", payment_id: 1, amount: 5 }]);
  await page.getByText("log-0 does not answer.").waitFor();
  await page.locator("#lagging").getByText(/No agent holds a lease|has committed no step/).waitFor();
  await saveScreenshot("cluster-degraded");
  await page.locator("#lagging").getByRole("link", { name: MARKUP }).click();
  await page.getByText("State after 0 of 0 inputs").waitFor();
  assert.equal(await page.getByLabel("Workload key").inputValue(), MARKUP);
  assert.equal(await page.title(), "Tailfold");
});
