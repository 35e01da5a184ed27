// A `tailfold dev` cluster and a Chromium page, which the tests of one file share and use in order.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const MARKUP = '<img src=x onerror="document.title=1"><script>document.title=1</script>';
export const directory = mkdtempSync(join(tmpdir(), "tailfold-console-"));
export const clusterDirectory = join(directory, "cluster");
export let cluster, page;
const TIMEOUT_MS = 60_000;
const VIEWPORT = { width: 1280, height: 800 };
const browserErrors = [];
let dev, browser;

export async function waitUntil(description, isTrue) {
  for (const deadline = Date.now() + TIMEOUT_MS; !(await isTrue()); await sleep(100)) {
    assert.ok(Date.now() < deadline, `timed out waiting until ${description}`);
  }
}

export async function startCluster(...options) {
  const clusterFile = join(clusterDirectory, "cluster.json");
  rmSync(clusterFile, { force: true });
  dev = spawn(process.env.TAILFOLD_BINARY, ["dev", "--data-dir", clusterDirectory, ...options], { stdio: ["ignore", "ignore", "inherit"] });
  await waitUntil("the cluster starts", () => existsSync(clusterFile) || dev.exitCode != null);
  cluster = JSON.parse(readFileSync(clusterFile));
}

export async function stopCluster() {
  if (dev?.kill("SIGTERM")) await once(dev, "exit");
}

export function signalNodes(role, start, end, signal) {
  cluster.nodes.filter((node) => node.role === role).slice(start, end).forEach((node) => process.kill(node.pid, signal));
}

export async function openBrowser(...args) {
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args });
  page = await browser.newPage({ viewport: VIEWPORT, timezoneId: "Europe/Berlin" });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => /Content Security Policy|TrustedHTML/.test(message.text()) && browserErrors.push(message.text()));
  page.on("request", (request) => {
    if (!request.url().startsWith(cluster.url) || request.url().includes(cluster.token)) browserErrors.push(request.url());
  });
}

/** Returns the lines of the response. */
export async function sendRequest(method, path, body) {
  const response = await fetch(cluster.url + path, { method, body, headers: { Authorization: `Bearer ${cluster.token}` } });
  const text = await response.text();
  assert.ok(response.ok, text);
  return text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
}

export function deployExample(name) {
  return sendRequest("PUT", `/v1/apps/${name}`, readFileSync(new URL(`../../../examples/modules/${name}.wasm`, import.meta.url)));
}

export function appendPayments(key, payments, query = "wait=60s") {
  return sendRequest("POST", `/v1/apps/ledger/inputs?${query}`, payments.map((json) => JSON.stringify({ key, json })).join("\n"));
}

export function createFees(firstId, count) {
  return Array.from({ length: count }, (_, index) => ({ type: "fee", payment_id: firstId + index, amount: 5 }));
}

export function clickButton(name) {
  return page.getByRole("button", { name, exact: true }).click();
}

export async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await clickButton("Sign in");
}

export async function showState(key, time = "") {
  await page.getByLabel("Application").fill("ledger");
  await page.getByLabel("Workload key").fill(key);
  await page.getByLabel("Time (").fill(time);
  await clickButton("Show state");
  await page.locator('#audit[aria-busy="true"]').waitFor({ state: "detached" });
}

export function waitForText(text, selector = "main") {
  return page.locator(selector).getByText(text).filter({ visible: true }).first().waitFor();
}

/** Returns the path of the file that the button saves. */
export async function downloadFile(buttonName) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(buttonName)]);
  return download.path();
}

/** Saves the page at both widths, and asserts that nothing overflows at a phone's. */
export async function checkLayout(name) {
  const saveScreenshot = (suffix) => page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}${suffix}.png`), fullPage: true });
  await saveScreenshot("");
  await page.setViewportSize({ width: 390, height: 800 });
  await saveScreenshot("-phone");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await page.setViewportSize(VIEWPORT);
}

afterEach(() => assert.deepEqual(browserErrors.splice(0), []));

after(async () => {
  await browser?.close();
  await stopCluster();
  rmSync(directory, { recursive: true });
});
