// The console's rows in the README's known issues. Each test asserts the symptom, so it fails once its bug is fixed.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { before, test } from "node:test";
import { cluster, downloadFile, openBrowser, page, sendRequest, signIn, startCluster, waitForText, waitUntil } from "./fixture.js";

/** Deploys a guest whose `query` emits `state`, and whose other imports and exports are `fields`. */
function deployGuest(app, state, fields = '(func (export "apply") (param i32 i64 i64))') {
  return sendRequest("PUT", `/v1/apps/${app}`, `(module (import "tailfold" "emit" (func $emit (param i32 i32)))
    ${fields} (memory (export "memory") 1) (data (i32.const 0) ${JSON.stringify(state)})
    (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const ${state.length}))))`);
}

/** Appends one input to the workload `a`, and returns its timestamp. */
async function callWorkload(app) {
  return (await sendRequest("POST", `/v1/apps/${app}/workloads/a/inputs?wait=60s`, "x"))[0].timestamp;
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

test("expected failure: a period's closing state omits a timer that is due", async () => {
  // The input sets a timer for its own timestamp, which changes the state from 5 to 0.
  await deployGuest("payout", "5", `(import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
    (func (export "apply") (param i32 i64 i64) (call $set_timer (i64.const 1) (local.get 2)))
    (func (export "handle_timer") (param i64 i64 i64) (i32.store8 (i32.const 0) (i32.const 48)))`);
  const time = await callWorkload("payout");
  await waitUntil("the timer fires", async () => (await sendRequest("GET", "/v1/apps/payout/workloads/a"))[0].next_input_offset === 2);
  assert.equal(await showStateAt("payout", time), "0");
  assert.match(readFileSync(await downloadFile("Download CSV"), "utf8"), /"Closing state","'\/",5\r\n/);
});

test("expected failure: rewrites a state's numbers", async () => {
  await deployGuest("numbers", "[1000000000000000000000,12.50]");
  assert.equal(await showStateAt("numbers", await callWorkload("numbers")), "[1e+21,12.5]");
});

test("expected failure: omits every value column of over 1,000 without a notice", async () => {
  await deployGuest("wide", JSON.stringify(Object.fromEntries(Array.from({ length: 1001 }, (_, index) => [`v${index}`, index]))));
  await showStateAt("wide", await callWorkload("wide"));
  assert.match(readFileSync(await downloadFile("All states as CSV"), "utf8").split("\r\n")[0], /"key_prefix"$/);
  assert.equal(await page.locator("#downloads .warning").count(), 0);
});
