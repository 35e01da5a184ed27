// The console over HTTPS, on history that has moved to the archive.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { appendFileSync, mkdirSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import {
  appendPayments, clickButton, cluster, clusterDirectory, createFees, deployExample, directory, downloadFile, openBrowser, page,
  sendRequest, showState, signalNodes, signIn, startCluster, stopCluster, waitForText, waitUntil,
} from "./fixture.js";

const [logDirectory, gatewayDirectory] = ["log-0", "gateway-0"].map((node) => join(clusterDirectory, "nodes", node));
let gateway, pastTime, pastState;

after(() => gateway?.kill("SIGKILL"));

before(async () => {
  const archive = join(directory, "archive");
  mkdirSync(archive);
  await startCluster(..."--log-nodes 1 --replicas 1 --shards 1 --lanes 1 --archive-after 1s --archive-url".split(" "), `file://${archive}`);
  await stopCluster();
  appendFileSync(join(logDirectory, "node.toml"), '\n[tuning.store]\nseal_size_bytes = 65536\n[tuning.replication]\nseal_interval = "500ms"\n');
  await startCluster();
  await deployExample("ledger");
  pastTime = (await appendPayments("4711", createFees(100_000, 2000))).at(-1).timestamp;
  [pastState] = await sendRequest("GET", "/v1/apps/ledger/workloads/4711/state");
  await appendPayments("4711", createFees(102_000, 18_000));
  await waitUntil("every segment is archived", async () => {
    // A query at the current time advances the time of an idle shard.
    await sendRequest("GET", `/v1/apps/ledger/workloads/4711/state?time=${new Date().toISOString()}`);
    const hasFile = (extension) => readdirSync(join(logDirectory, "data/groups/0")).some((name) => name.endsWith(extension));
    return hasFile(".stub") && !hasFile(".segment");
  });

  // The restart also empties the block cache.
  await stopCluster();
  await startCluster();
  signalNodes("gateway", 0, 1, "SIGKILL");
  await waitUntil("the gateway exits", () => fetch(cluster.url).then(() => false, (error) => error.cause?.code === "ECONNREFUSED"));
  const identityFile = join(gatewayDirectory, "identity.pem");
  appendFileSync(join(gatewayDirectory, "node.toml"), `\n[tuning.gateway]\ntls_identity_file = ${JSON.stringify(identityFile)}\n`);
  gateway = spawn(process.env.TAILFOLD_BINARY, ["gateway", "--config", join(gatewayDirectory, "node.toml")], { stdio: "ignore" });
  await waitUntil("the gateway listens", () => fetch(cluster.url).catch((error) => error.cause?.code !== "ECONNREFUSED"));
  cluster.url = cluster.url.replace("http:", "https:");
  const publicKey = new X509Certificate(readFileSync(identityFile)).publicKey.export({ type: "spki", format: "der" });
  await openBrowser(`--ignore-certificate-errors-spki-list=${createHash("sha256").update(publicKey).digest("base64")}`);
});

test("signs in over HTTPS", async () => {
  const response = await page.goto(cluster.url);
  assert.match((await response.securityDetails()).protocol, /TLS/);
  await signIn(cluster.token);
  await waitForText("20,000", "#input_count");
});

test("shows, searches and downloads archived history", async () => {
  await page.getByRole("link", { name: "Audit" }).click();
  await showState("4711", pastTime);
  await waitForText(pastState.digest);
  await waitForText("Inputs 1980 to 1999");
  await page.getByLabel("Find inputs").fill("100283");
  await clickButton("Find");
  await waitForText("Input 283", "#matches");
  const report = JSON.parse(execFileSync(process.env.TAILFOLD_BINARY, ["verify", "--json", "--file", await downloadFile("Download export")]));
  assert.equal(report.state_digest, pastState.digest);
  assert.ok(readFileSync(await downloadFile("All states as CSV"), "utf8").includes(`,2000,"${pastState.digest}"`));
});
