// States, files and tables with due timers, exact numbers and many values.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { before, test } from "node:test";
import { checkLayout, clickButton, cluster, downloadFile, openBrowser, page, sendRequest, signIn, startCluster, waitForText, waitUntil } from "./fixture.js";

/** Deploys a guest whose `query` emits `state`, and whose other imports and exports are `fields`.
 * The default gas would let an endless loop run for a minute on a busy host. */
function deployGuest(app, state, fields = '(func (export "apply") (param i32 i64 i64))') {
  return sendRequest("PUT", `/v1/apps/${app}?gas_per_input=1000000`, `(module (import "tailfold" "emit" (func $emit (param i32 i32)))
    ${fields} (memory (export "memory") 1) (data (i32.const 0) ${JSON.stringify(state)})
    (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const ${Buffer.byteLength(state)}))))`);
}

/** Appends one input to the workload `a`, and returns its timestamp. */
async function callWorkload(app, input = "x") {
  return (await sendRequest("POST", `/v1/apps/${app}/workloads/a/inputs?wait=60s`, input))[0].timestamp;
}

/** Returns the state on the page without white space. */
async function showStateAt(app, time) {
  await page.goto(`${cluster.url}/#audit?${new URLSearchParams({ app, key: "a", time })}`);
  await waitForText(`${app} / a`);
  return (await page.locator("#state").innerText()).replace(/\s/g, "");
}

before(async () => {
  await startCluster("--shards", "1");
  await openBrowser();
  await page.goto(cluster.url);
  await signIn(cluster.token);
  await page.getByLabel("Token").waitFor({ state: "hidden" });
});

/** Returns the rows of the file that the button saves, without their first `cellCount` cells. */
async function downloadRows(buttonName, cellCount) {
  const rows = readFileSync(await downloadFile(buttonName), "utf8").trimEnd().split("\r\n");
  return rows.map((row) => row.split(",").slice(cellCount).join(","));
}

const SET_TIMER = '(import "tailfold" "set_timer" (func $set_timer (param i64 i64)))';

test("ends one period and starts the next after the timers that are due at its time", async () => {
  // The input sets two timers, for its own timestamp and the next microsecond. Each decrements the state.
  await deployGuest("payout", "5", `${SET_TIMER}
    (func (export "apply") (param i32 i64 i64)
      (call $set_timer (i64.const 1) (local.get 2)) (call $set_timer (i64.const 2) (i64.add (local.get 2) (i64.const 1))))
    (func (export "handle_timer") (param i64 i64 i64) (i32.store8 (i32.const 0) (i32.sub (i32.load8_u (i32.const 0)) (i32.const 1))))`);
  const time = await callWorkload("payout");
  await waitUntil("both timers fire", async () => (await sendRequest("GET", "/v1/apps/payout/workloads/a/state"))[0].state === 3);
  assert.equal(await showStateAt("payout", time), "4");
  const listSteps = async () => {
    await waitForText("Timers after input 0", "#inputs");
    const steps = await page.locator(".step").allInnerTexts();
    return steps.map((step) => [step.match(/\d → \d/g)?.join(), step.includes("after this state")]);
  };
  assert.deepEqual(await listSteps(), [["5 → 4", false], [undefined, false]]);
  await clickButton("Later");
  await waitForText("after this state", "#inputs");
  assert.deepEqual(await listSteps(), [["4 → 3", true], ["5 → 4", false], [undefined, false]]);
  const report = JSON.parse(execFileSync(process.env.TAILFOLD_BINARY, ["verify", "--json", "--file", await downloadFile("Download export")]));
  assert.deepEqual([report.to_time, report.state_digest], [time, await page.locator("#state-card code").innerText()]);
  await checkLayout("timers");
  const downloadBalances = async () => (await downloadRows("Download CSV", 4)).filter((row) => row.includes(`"'/"`));
  assert.deepEqual(await downloadBalances(), [`"Opening state","'/",5`, `"Change","'/","'5 → 4"`, `"Closing state","'/",4`]);
  await page.getByLabel("From (").fill(time);
  await page.getByLabel("To (").fill("latest");
  assert.deepEqual(await downloadBalances(), [`"Opening state","'/",4`, `"Change","'/","'4 → 3"`, `"Closing state","'/",3`]);
});

test("marks the files whose state lacks a timer that is due", async () => {
  await deployGuest("stuck", "5", `${SET_TIMER}
    (func (export "apply") (param i32 i64 i64) (call $set_timer (i64.const 1) (local.get 2)))
    (func (export "handle_timer") (param i64 i64 i64) (loop $forever (br $forever)))`);
  const time = await callWorkload("stuck");
  await waitUntil("the timer pauses the workload", async () => (await sendRequest("GET", "/v1/apps/stuck/workloads/a"))[0].pause);
  await showStateAt("stuck", time);
  assert.match((await downloadRows("Download CSV", 4)).at(-1), /^"Closing state","error",.*unfired_timer_count=1/);
  await waitForText(/incomplete.*offsets-0-1_Europe-Berlin_INCOMPLETE\.csv/, "#downloads");
  await downloadFile("Download export");
  await waitForText(/incomplete.*offsets-0-1_INCOMPLETE\.tfx/, "#downloads");
  assert.match((await downloadRows("All states as CSV", 3))[1], /^"",".*unfired_timer_count=1/);
  await waitForText(/stuck_states_.*_INCOMPLETE\.csv/, "#downloads");
});

test("keeps the text of a state's numbers, and makes long ones text in files", async () => {
  const state = '{"a":1000000000000000000000,"b":12.50,"c":0.00000001,"d":9007199254740993,"e":999999999999999}';
  await deployGuest("numbers", state);
  assert.equal(await showStateAt("numbers", await callWorkload("numbers")), state);
  const [, row] = await downloadRows("All states as CSV", 0);
  assert.ok(row.endsWith(`,"'1000000000000000000000",12.50,0.00000001,"'9007199254740993",999999999999999`), row);
});

test("gives 1,000 values a column, and reports the others", async () => {
  await deployGuest("wide", JSON.stringify(Object.fromEntries(Array.from({ length: 1003 }, (_, index) => [`v${index}`, index]))));
  await showStateAt("wide", await callWorkload("wide"));
  assert.equal((await downloadRows("All states as CSV", 9))[0].split(",").length, 1000);
  await waitForText('The other 3 are only in the column "state"', "#downloads .warning");
});

test("shows a timer with the largest deadline", async () => {
  await deployGuest("distant", "5", `${SET_TIMER}
    (func (export "apply") (param i32 i64 i64) (call $set_timer (i64.const 1) (i64.const 0x7fffffffffffffff)))
    (func (export "handle_timer") (param i64 i64 i64))`);
  await showStateAt("distant", await callWorkload("distant"));
  await waitForText("Timer 1 for", ".step");
});

test("lists each timer that faulted before one input, and finds it", async () => {
  const setTimer = (id) => `(call $set_timer (i64.const ${id}) (local.get 2))`;
  await deployGuest("traps", "5", `${SET_TIMER} (func (export "apply") (param i32 i64 i64) ${[11, 12, 13].map(setTimer).join(" ")})
    (func (export "handle_timer") (param i64 i64 i64) unreachable)`);
  const time = await callWorkload("traps");
  await waitUntil("the timers fault", async () => (await sendRequest("GET", "/v1/apps/traps/rejections")).length === 3);
  await showStateAt("traps", time);
  await page.getByLabel("Find inputs").fill("Timer 13");
  await clickButton("Find");
  await waitForText("Input 1", "#matches");
  await page.goto(`${cluster.url}/#workload?app=traps&key=a`);
  for (const id of [11, 12, 13]) await waitForText(`Timer ${id} before Input 1`, "#workload");
  assert.equal(await page.getByText("open trap").count(), 3);
});

/** Deploys a guest whose state is its last input, which it also emits. */
function deployEcho(app) {
  return sendRequest("PUT", `/v1/apps/${app}?gas_per_input=1000000`, `(module
    (import "tailfold" "emit" (func $emit (param i32 i32))) (import "tailfold" "read" (func $read (param i32)))
    (memory (export "memory") 20) (data (i32.const 0) "0") (global $length (mut i32) (i32.const 1))
    (func $query (export "query") (param i32) (call $emit (i32.const 0) (global.get $length)))
    (func (export "apply") (param i32 i64 i64) (global.set $length (local.get 0)) (call $read (i32.const 0)) (call $query (i32.const 0))))`);
}

/** Returns the `parts` of the text of `locator`, which are on one line, in the order of their positions on the screen. */
function sortByPosition(locator, parts) {
  return locator.evaluate((element, parts) => {
    const findPosition = (part) => {
      const [walker, range] = [document.createTreeWalker(element, NodeFilter.SHOW_TEXT), new Range()];
      while (!walker.nextNode().data.includes(part));
      const start = walker.currentNode.data.indexOf(part);
      range.setStart(walker.currentNode, start);
      range.setEnd(walker.currentNode, start + part.length);
      return range.getBoundingClientRect().left;
    };
    return parts.toSorted((left, right) => findPosition(left) - findPosition(right));
  }, parts);
}

test("shows right-to-left text without reversing what surrounds it", async () => {
  await deployEcho("shops");
  await callWorkload("shops", '{"status":"פתוח"}');
  const state = '{"split":{"متجر":6000,"7":1500},"status":"סגור","note":"\u202e12 34 ٦٠ ١٥"}';
  await showStateAt("shops", await callWorkload("shops", state));
  for (const parts of [["פתוח", "→", "סגור"], ["متجر", "6000", '"7"', "1500"], ["\\u202e", "12", "34", "٦٠", "١٥"]]) {
    const record = page.locator(".step pre").filter({ hasText: parts[0] }).filter({ hasText: parts[1] }).first();
    assert.deepEqual(await sortByPosition(record, parts), parts);
  }
  await checkLayout("right-to-left");
  assert.ok((await downloadRows("Download CSV", 4)).includes(`"Change","'/status","'from ""פתוח"" to ""סגור"""`));
});

test("shows a large record whole, and lays out only its visible part", async () => {
  await deployEcho("large");
  const records = ["x".repeat(900_000), "שלום 1 ".repeat(80_000)].map((text) => JSON.stringify(text));
  for (const record of records) {
    await page.goto(`${cluster.url}/#audit?${new URLSearchParams({ app: "large", key: "a", time: await callWorkload("large", record) })}`);
    await page.waitForFunction((record) => document.querySelector(".step pre")?.textContent === record, record);
    assert.equal(await page.locator("#state").textContent(), record);
    const isLaidOut = (chunks) => chunks.map((chunk) => chunk.firstElementChild?.checkVisibility({ contentVisibilityAuto: true }));
    assert.ok((await page.locator("#state .chunk").count()) > 100);
    assert.ok(!(await page.locator("#state .chunk").evaluateAll(isLaidOut)).at(-1));
  }
  await checkLayout("large-record");
});

test("shows a state of null, and the inputs and files of a state that is not JSON", async () => {
  await deployEcho("plain");
  assert.equal(await showStateAt("plain", await callWorkload("plain", "null")), "null");
  await page.goto(`${cluster.url}/#audit?${new URLSearchParams({ app: "plain", key: "a", time: await callWorkload("plain", "no JSON") })}`);
  await waitForText(/The state cannot be shown.*not JSON/, "#state-card");
  await waitForText("no JSON", ".step");
  await page.getByLabel("Find inputs").fill("no JSON");
  await clickButton("Find");
  await waitForText("Input 1", "#matches");
  assert.match((await downloadRows("Download CSV", 4)).at(-1), /^"Closing state","error",.*not JSON/);
  assert.match(execFileSync(process.env.TAILFOLD_BINARY, ["verify", "--file", await downloadFile("Download export")]).toString(), /offset 0 to 2/);
  await checkLayout("failed-query");
});

test("links a paused workload at a later time to its last processed state, and names an unreadable input", async () => {
  await sendRequest("POST", "/v1/apps/shops/pause");
  const [{ timestamp: time }] = await sendRequest("POST", "/v1/apps/shops/workloads/a/inputs", "1");
  await page.goto(`${cluster.url}/#audit?${new URLSearchParams({ app: "shops", key: "a", time })}`);
  await waitForText("The workload is paused, and has processed 2 of 3 inputs");
  await checkLayout("paused-at-time");
  await page.getByRole("link", { name: "Show its last processed state" }).click();
  await waitForText("State after 2 of 3 inputs");
  const [{ token }] = await sendRequest("POST", "/v1/tokens", JSON.stringify({ name: "reader", role: "consumer" }));
  for (const [nextToken, expected] of [[token, "This token may not read inputs."], [cluster.token, /^1$/]]) {
    await clickButton("Sign out");
    await page.goto(`${cluster.url}/#workload?app=shops&key=a`);
    await signIn(nextToken);
    await waitForText(expected, '[data-title="Next input"]');
  }
});

test("hides the state while another zone gives its time another meaning", async () => {
  const time = await callWorkload("numbers");
  await showStateAt("numbers", time);
  await page.route("**/state?*", () => {});
  await page.getByLabel("Time zone").fill("Asia/Tokyo");
  await clickButton("Show state");
  await page.locator("#state").waitFor({ state: "detached" });
  await page.unroute("**/state?*");
});
