// The past of a ledger that had no auditor, once a regulator is demanded.
import assert from "node:assert/strict";
import { readFileSync, renameSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchChromium } from "./chromium.js";
import { Cluster, rootbook } from "./cluster.js";
import { Visit } from "./visit.js";

const browser = await launchChromium();
const cluster = new Cluster([["kim", "BTC", "10"]], 0);
after(() => Promise.all([browser.close(), cluster.close()]));
const scratch = (name: string) => join(cluster.scratch, name);

await cluster.settle();
cluster.submit([["kim", "BTC", "1"]]);
const made = rootbook(["auditor", "keygen", scratch("firm"), "--name", "firm", "--json"]);
const { key } = JSON.parse(made.stdout) as { key: string };
const enrol = `auditor enrol --name firm --key ${key} --require 1 --group regulators`;
assert.equal(rootbook([...enrol.split(" "), "-c", cluster.folder]).status, 0);
const trust = JSON.parse(readFileSync(cluster.trustPath, "utf8")) as { require: object[] };
trust.require.push({ at_least: 1, group: "regulators" });
renameSync(cluster.write("edited.json", trust), join(cluster.folder, "prover-1/trust.json"));
while (!(await (await fetch(new URL("v1/trust", cluster.url))).text()).includes('"group"')) await setTimeout(100);
cluster.submit([["kim", "BTC", "2"]]);
await cluster.settle();

test("neither demand is held against an earlier batch, and both hold for a later one", async (t) => {
  const visit = await Visit.begin(t, browser);
  const link = cluster.link("kim", "BTC");
  await visit.open(`${link}&batch=1`);
  assert.deepEqual(await visit.balances(), [["BTC", "1"]]);
  const receipt = await visit.save("Save receipt", scratch("receipt.json"));
  const then = await visit.save("Save the receipt's trust file", scratch("then.json"));
  assert.equal(cluster.verify(receipt, then).batch, 1);
  await visit.paste(`${link}&batch=2`);
  assert.equal(await visit.failure(), "too few cosigners");
});
