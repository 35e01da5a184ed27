// An auditor's work, in a browser without `JSON.rawJSON`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { before, test } from "node:test";
import {
  appendPayments, checkLayout, clickButton, cluster, createFees, deployExample, downloadFile, MARKUP, openBrowser, page, sendRequest,
  showState, signIn, startCluster, waitForText, waitUntil,
} from "./fixture.js";

const BAKERY = "eu/Bäckerei-Bakery-7";
const FORMULA = '=HYPERLINK("x"),\n1';
/** The time of input 2999 of `BAKERY`'s 5,000. */
let pastTime;

function readState() {
  return page.locator("#state").innerText();
}

async function dismissDownloads() {
  const buttons = page.getByRole("button", { name: "Dismiss" });
  while ((await buttons.count()) > 0) await buttons.first().click();
  assert.equal(await page.locator("#downloads").innerText(), "");
}

async function downloadStates() {
  return readFileSync(await downloadFile("All states as CSV"), "utf8").trimEnd().split("\r\n");
}

before(async () => {
  await startCluster("--shards", "4");
  await deployExample("counter");
  await deployExample("ledger");
  await Promise.all(Array.from({ length: 60 }, (_, index) => appendPayments(`bakery-${index}`, createFees(1, 1))));
  for (const key of [FORMULA, "007"]) await appendPayments(key, createFees(1, 2));
  pastTime = (await appendPayments(BAKERY, createFees(100_000, 3000))).at(-1).timestamp;
  await appendPayments(BAKERY, createFees(103_000, 2000));
  await openBrowser();
  await page.addInitScript(() => {
    delete JSON.rawJSON;
    const { parse } = JSON;
    JSON.parse = (text, revive) => parse(text, revive && ((key, value) => revive(key, value)));
  });
});

test("explains a wrong token on an audit link, and then opens the link", async () => {
  await page.goto(`${cluster.url}/#audit?app=ledger&key=007`);
  await signIn("wrong");
  await waitForText("wrong, expired or revoked", "#error");
  await signIn(cluster.token);
  await waitForText("State after 2 of 2 inputs");
});

test("chooses no application when there are several", async () => {
  await page.getByRole("link", { name: "Audit" }).click();
  await page.reload();
  await page.getByPlaceholder("counter, ledger").waitFor();
  assert.equal(await page.getByLabel("Application").inputValue(), "");
});

test("shows no state for a key without inputs, and lists the keys that contain it", async () => {
  await showState("99999");
  await waitForText('The key "99999" has no inputs in ledger.');
  assert.equal(await page.locator("#state").isVisible(), false);
  await showState("bakery ");
  const listKeys = () => page.locator("#workloads td:first-child").allInnerTexts();
  const firstPage = await listKeys();
  await clickButton("More workloads");
  await page.locator("#next-workloads").waitFor({ state: "detached" });
  assert.deepEqual([firstPage.length, new Set([...firstPage, ...(await listKeys())]).size], [50, 61]);
  await checkLayout("search");
  await showState("BÄCK");
  await page.getByRole("link", { name: BAKERY }).click();
  await waitForText("State after 5,000 of 5,000 inputs");
});

test("names the first input for an earlier time, and accepts the times that it shows", async () => {
  await showState("007", `${new Date(Date.now() - 2 * 86_400_000).toISOString().slice(0, 10)} 02:30 +02`);
  await waitForText(/Its first input was at \d{4}-\d\d-\d\d \d\d:\d\d:\d\d\.\d{6} \+0[12]:00/);
  assert.equal(await page.locator("#state").count(), 0);
  await showState("007", `${await page.locator("#state-card time").innerText()} `);
  await waitForText(/State after [12] of 2 inputs/);
  const futureTime = `${new Date().getFullYear() + 100}-01-01 10:31`;
  await showState("007", futureTime);
  await waitForText(`${futureTime}:00.000000 +01:00 is in the future`, "#error");
  assert.equal(await page.locator("#state").isVisible(), false);
  await showState("007", "02:30 yesterday");
  await waitForText('invalid time "02:30 yesterday"', "#error");
});

test("shows the state at a time, the inputs behind it and their changes", async () => {
  const [, captured] = await appendPayments("4711", [{ type: "authorize", payment_id: 1, amount: 2500 }, { type: "capture", payment_id: 1 }]);
  await appendPayments("4711", [{ type: "refund", payment_id: 1, amount: 700 }, MARKUP]);
  const [expected] = await sendRequest("GET", `/v1/apps/ledger/workloads/4711/state?time=${captured.timestamp}`);
  await showState("4711", captured.timestamp);
  assert.deepEqual(JSON.parse(await readState()), expected.state);
  assert.equal(await page.locator(".step").count(), 2);
  assert.match(await page.locator(".step").first().innerText(), /"capture".*\/approved_count\s+1 → 2/s);
  await clickButton("Later");
  await waitForText(JSON.stringify(MARKUP), ".step");
  assert.equal(await page.getByText("after this state").count(), 2);
  assert.equal(await page.locator("main img, main script").count(), 0);
  await checkLayout("audit");
});

test("keeps the time, the state and the focus while paging", async () => {
  await showState(BAKERY, pastTime);
  const state = await readState();
  await page.getByRole("button", { name: "Earlier" }).focus();
  for (const title of ["Inputs 2960 to 2979", "Inputs 2940 to 2959"]) {
    await page.keyboard.press("Enter");
    await waitForText(title);
  }
  assert.deepEqual([await readState(), await page.getByLabel("Time (").inputValue()], [state, pastTime]);
});

test("a link made without a time keeps its state", async () => {
  await showState("4711");
  const state = await readState();
  await appendPayments("4711", createFees(9, 1));
  await page.reload();
  await waitForText("State after 4 of 5 inputs");
  assert.equal(await readState(), state);
  await clickButton("Show state");
  await waitForText("State after 5 of 5 inputs");
});

test("finds a payment and jumps to an offset", async () => {
  await showState(BAKERY);
  await page.getByLabel("Find inputs").fill("FEE");
  await clickButton("Find");
  await page.getByRole("link", { name: "Later matches" }).click();
  await waitForText("Input 39", "#matches");
  await page.getByLabel("Find inputs").fill('"balance":-24995,');
  await clickButton("Find");
  await waitForText("Input 4998", "#matches");
  await page.getByLabel("Find inputs").fill("100283");
  await clickButton("Find");
  await page.getByRole("link", { name: "Input 283" }).click();
  await waitForText("Inputs 264 to 283");
  await waitUntil("the page scrolls to the match", async () => (await page.locator("#inputs").boundingBox()).y < 10);
  await checkLayout("find");
  await page.getByLabel("Input offset").fill("4000");
  await clickButton("Go");
  await waitForText("State after 4,001 of 5,000 inputs");
  await waitForText("104000", ".step");
});

test("shows binary records in hex, and finds their numbers", async () => {
  const lines = ["0100e1100000000000000000", "ff00"].map((hex) => JSON.stringify({ key: "binary", data: Buffer.from(hex, "hex").toString("base64") }));
  await sendRequest("POST", "/v1/apps/ledger/inputs?wait=60s", lines.join("\n"));
  await showState("binary");
  assert.match(await page.locator("#inputs").innerText(), /hex\s+ff 00.*hex\s+01 00 e1 10 00/s);
  for (const [text, expected] of [["4321", "Input 0"], ["hex:FF 00", "Input 1"], ["absent", "No input"], ["hex:f", "pairs of hexadecimal"]]) {
    await page.getByLabel("Find inputs").fill(text);
    await clickButton("Find");
    await waitForText(expected, "#matches");
  }
});

test("downloads an export that ends with the state on the page", async () => {
  await showState(BAKERY, pastTime);
  await page.getByLabel("From (").fill("500");
  const report = JSON.parse(execFileSync(process.env.TAILFOLD_BINARY, ["verify", "--json", "--file", await downloadFile("Download export")]));
  assert.deepEqual([report.from_offset, report.to_offset, report.state_digest], [500, 3000, await page.locator("#state-card code").innerText()]);
  const rows = readFileSync(await downloadFile("Download CSV"), "utf8").split("\r\n");
  const offsets = rows.filter((row) => row.includes(',"Input",')).map((row) => Number(row.split(",")[1]));
  assert.deepEqual(offsets, Array.from({ length: 2500 }, (_, index) => 500 + index));
  const readFees = (kind) => Number(rows.find((row) => row.includes(`,"${kind}","'/balances/fees",`)).split(",").at(-1));
  assert.deepEqual([readFees("Opening state"), readFees("Closing state")], [5 * 500, 5 * 3000]);
  await page.getByLabel("From (").fill("4000");
  await clickButton("Download export");
  await waitForText(/Nothing was saved.*ends before it starts/, "#downloads");
  await dismissDownloads();
});

test("keeps users' text as text in CSV", async () => {
  const texts = ["=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1", "007", "1e5", "TRUE", "mar-1", 'a,"b"\r\n=c'];
  await sendRequest("POST", "/v1/apps/ledger/inputs?wait=60s", texts.map((text) => JSON.stringify({ key: "=2", text })).join("\n"));
  await showState("=2");
  const csv = readFileSync(await downloadFile("Download CSV"), "utf8");
  assert.ok(csv.startsWith('\ufeff"key","offset","time","deployment","kind","label","text"\r\n"\'=2",0,'), csv);
  for (const text of texts) assert.ok(csv.includes(`,"Input","","'${text.replaceAll('"', '""')}"\r\n`), text);
});

test("downloads every state at a time", async () => {
  await clickButton("All states as CSV");
  await waitForText("Enter the time", "#downloads");
  await page.getByLabel("Time (").fill(pastTime.slice(0, 10));
  await clickButton("All states as CSV");
  await waitForText("has no time of day", "#downloads");
  await dismissDownloads();
  await page.getByLabel("Time (").fill(pastTime);
  const rows = await downloadStates();
  await waitForText(`Saved ledger_states_${pastTime.replaceAll(":", "")}_Europe-Berlin.csv: 63 states at`);
  assert.equal(rows.length, 64);
  assert.match(rows[0], /"application","time","timezone","key_prefix",.*"'\/balances\/fees"/);
  assert.match(rows.at(-1), new RegExp(`,"'ledger","[-\\d :]+${pastTime.slice(19, 26)} \\+0[12]:00","'Europe/Berlin","",.*,15000,`));
  for (const start of ['"\'007",2,', '"\'=HYPERLINK(""x""),\n1",2,', `"'${BAKERY}",3000,`]) assert.ok(rows.some((row) => row.startsWith(start)), start);
});

test("marks a file that lacks states, until the notice is dismissed", async () => {
  await dismissDownloads();
  await sendRequest("POST", "/v1/apps/ledger/pause?key=paused");
  const [{ timestamp }] = await appendPayments("paused", createFees(77, 1), "");
  await page.getByLabel("Time (").fill(timestamp);
  assert.ok((await downloadStates()).some((row) => /^"'paused","","","","'.*paused/.test(row)));
  await checkLayout("incomplete-states");
  await page.goto(`${cluster.url}/#workload?app=ledger&key=paused`);
  await waitForText('"payment_id":77', "#workload");
  assert.equal(await page.title(), "ledger / paused · Workload · Tailfold");
  assert.match(await page.locator("#downloads").innerText(), /incomplete: the states of 1 workloads are missing.*_INCOMPLETE\.csv: 66 states/);
  await dismissDownloads();
  await sendRequest("POST", "/v1/apps/ledger/resume");
});

test("keeps the state when only the zone changes, and hides it while another one loads", async () => {
  await page.goto(`${cluster.url}/#audit?app=ledger&key=007&offset=1`);
  await waitForText("State after 1 of 2 inputs");
  await page.getByLabel("Time zone").fill("Asia/Tokyo");
  await clickButton("Show state");
  await waitForText("+09:00", "#state-card");
  await waitForText("State after 1 of 2 inputs");
  await page.route("**/state?*", () => {});
  await page.getByLabel("Time (").fill(pastTime);
  await clickButton("Show state");
  await page.locator("#state").waitFor({ state: "detached" });
  await page.unroute("**/state?*");
});

test("keeps every digit of a number that a double cannot hold", async () => {
  const state = '[20000000000000000500,0.12345678901234567891,-9007199254740993,2.5,"\\"9007199254740993"]';
  await sendRequest("PUT", "/v1/apps/numbers", `(module (import "tailfold" "emit" (func $emit (param i32 i32)))
    (memory (export "memory") 1) (data (i32.const 0) ${JSON.stringify(state)}) (func (export "apply") (param i32 i64 i64))
    (func (export "query") (param i32) (call $emit (i32.const 0) (i32.const ${state.length}))))`);
  await sendRequest("POST", "/v1/apps/numbers/workloads/a/inputs?wait=60s", "x");
  await page.goto(`${cluster.url}/#audit?app=numbers&key=a`);
  await waitForText("numbers / a");
  assert.deepEqual([(await readState()).replace(/\s/g, ""), await page.evaluate(() => "rawJSON" in JSON)], [state, false]);
});

test("names the timer or the message that caused an input", async () => {
  await sendRequest("PUT", "/v1/apps/relay", `(module
    (import "tailfold" "set_timer" (func $set_timer (param i64 i64)))
    (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
    (memory (export "memory") 1) (data (i32.const 0) "relayahello")
    (func (export "apply") (param i32 i64 i64) (if (i64.eqz (local.get 1)) (then (call $set_timer (i64.const 7) (local.get 2)))))
    (func (export "handle_timer") (param i64 i64 i64)
      (call $send (i32.const 0) (i32.const 5) (i32.const 5) (i32.const 1) (i32.const 6) (i32.const 5))))`);
  await sendRequest("POST", "/v1/apps/relay/workloads/a/inputs", "x");
  await waitUntil("the message is processed", async () => (await sendRequest("GET", "/v1/apps/relay/workloads/a"))[0].next_input_offset === 3);
  await page.goto(`${cluster.url}/#audit?app=relay&key=a`);
  assert.match(await page.getByRole("link", { name: "Message from input 1 of relay/a" }).getAttribute("href"), /app=relay&key=a&.*offset=2$/);
  assert.match(await page.locator("#inputs").innerText(), /Timer 7, which input 0 set .*to relay\/a as input 2\s+hello.*set\s+Timer 7 for/s);
  await page.getByLabel("Find inputs").fill("relay/A");
  await clickButton("Find");
  await waitForText("Input 2", "#matches");
});

test("gives a scoped auditor the audit page and its own keys, and explains a revocation", async () => {
  const grant = { name: "eu", role: "auditor", app: "ledger", key_prefix: "eu/" };
  const [{ token }] = await sendRequest("POST", "/v1/tokens", JSON.stringify(grant));
  await Promise.all([page.waitForEvent("load"), clickButton("Sign out")]);
  await page.goto(cluster.url);
  await signIn(token);
  await page.getByPlaceholder("ledger").waitFor();
  assert.deepEqual([await page.locator("#error").isVisible(), await page.locator("#cluster-link").isVisible()], [false, false]);
  await showState("bakery");
  assert.deepEqual(await page.locator("#workloads td:first-child").allInnerTexts(), [BAKERY]);
  await page.getByLabel("Time (").fill(pastTime);
  assert.deepEqual((await downloadStates()).map((row) => row.includes(`,"'eu/",`)), [false, true]);
  await waitForText(/_prefix-eu=2f\.csv: 1 states .* keys that start with "eu\/"/, "#downloads");
  await sendRequest("DELETE", "/v1/tokens/eu");
  await showState(BAKERY);
  await waitForText("wrong, expired or revoked", "#error");
});
