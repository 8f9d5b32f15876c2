// The past, after a routine change of signing key at batch 2 and a higher demand after batch 4.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchChromium } from "./chromium.js";
import { Cluster, rootbook, type Row } from "./cluster.js";
import { COMMITTED_PAGE, Visit } from "./visit.js";

const browser = await launchChromium();
const cluster = new Cluster([["kim", "BTC", "10"]], 2, { starts: false, flags: ["--closed-at=2021-01-01T00:00:00Z"] });
after(() => Promise.all([browser.close(), cluster.close()]));
const scratch = (name: string) => join(cluster.scratch, name);
const earlier = (batch: number) => join(cluster.folder, `earlier-trust/up-to-batch-${batch}.json`);

function run(...args: string[]): string {
  const { status, stdout, stderr } = rootbook(args);
  assert.equal(status, 0, stderr);
  return stdout;
}

const operate = (line: string) => run(...line.split(" "), "-c", cluster.folder);

/** Batch N closes on N February, with a balance of N. */
function save(...batches: number[]): void {
  cluster.stream(batches.map((n): [string, Row[]] => [`2021-02-0${n}T00:00:00Z`, [["kim", "BTC", `${n}`]]]));
}

operate("signing-key add");
for (const name of ["ledger-1", "relay-1", "prover-1", "auditor-1", "auditor-2"]) cluster.start(name);
await cluster.settle();
save(1);
operate("signing-key use");
save(2, 3, 4);
await cluster.settle();
operate("signing-key retire");
const beforeRise = cluster.write("before-rise.json", cluster.trust());
const { key } = JSON.parse(run("auditor", "keygen", scratch("firm"), "--name", "firm", "--json")) as { key: string };
operate(`auditor enrol --name firm --key ${key} --require 3`);
while (!(await (await fetch(new URL("v1/trust", cluster.url))).text()).includes(key)) await setTimeout(100);
const link = cluster.link("kim", "BTC");
const noon = (batch: number) => `2021-02-0${batch}T12:00Z`;

test("each time has its balance, and its receipt verifies with the trust file that is offered for it", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  for (const batch of [1, 2, 3]) {
    await visit.paste(`${link}&at=${noon(batch)}`);
    assert.deepEqual(await visit.balances(), [["BTC", `${batch}`]]);
    const statement = await visit.save("Save statement", scratch("statement.json"));
    cluster.verify(statement, await visit.save("Save the statement's trust file", scratch("then.json")));
    const receipt = await visit.save("Save receipt", scratch("receipt.json"));
    const trust = await visit.save("Save the receipt's trust file", scratch("then.json"));
    assert.equal(cluster.verify(receipt, trust).batch, batch);
    const todays = await visit.save(await visit.text("#save-trust"), scratch("today.json"));
    assert.deepEqual(JSON.parse(readFileSync(todays, "utf8")), cluster.trust());
  }
  await visit.paste(link);
  assert.equal(await visit.failure(), "too few cosigners", "the newest batch is held to the newest file");
});

test("an auditor that has left a group still counts in it for the batches before", async (t) => {
  const visit = await Visit.begin(t, browser);
  let leftAfter = 4;
  await visit.page.route("**/v1/trust", async (route) => {
    const served = await (await route.fetch()).text();
    const marks = `toward-2-of-firms", "left-after-${leftAfter}-group-firms"`;
    await route.fulfill({ body: served.replaceAll(/toward-[^"]*"/g, marks) });
  });
  await visit.open(`${link}&batch=3`);
  assert.deepEqual(await visit.balances(), [["BTC", "3"]]);
  leftAfter = 2;
  await visit.paste(`${link}&batch=3`);
  assert.equal(await visit.failure(), "too few cosigners");
});

test("the user's own trust file stands alone, and is blamed if it is of another time", async (t) => {
  const statement = operate("statement kim --from-batch 1 --to-batch 4");
  const receipt = operate("prove kim BTC --batch 3");
  const visit = await Visit.begin(t, browser, { offline: true });
  await visit.open(COMMITTED_PAGE);
  for (const [trust, file, words] of [
    [earlier(2), statement, /It ends at batch 2/],
    [beforeRise, statement, /Its opening then needs an earlier trust file/],
    [cluster.trustPath, receipt, /The file of its time is up-to-batch-4.json.*that you saved with it/],
    [earlier(4), receipt, /This receipt is genuine/],
  ] as const) {
    await visit.choose("your own trust file", trust);
    await visit.drop({ "a.json": file });
    assert.match(await visit.text("#outcome"), words);
  }
});

test("a second server answers for a time under a retired key once the first is gone", async (t) => {
  const visit = await Visit.begin(t, browser);
  const first = new URL(cluster.url);
  const second = `http://${first.hostname === "localhost" ? "127.0.0.1" : "localhost"}:${first.port}`;
  const both = `${link}&also=${encodeURIComponent(second)}`;
  const keys = visit.page.waitForEvent("requestfinished", (request) => request.url().includes("retired=true"));
  await Promise.all([visit.open(`${both}&batch=4`), keys]);
  await visit.page.route(`${first.origin}/**`, (route) => route.abort());
  await visit.paste(`${both}&at=${noon(1)}`);
  assert.deepEqual(await visit.balances(), [["BTC", "1"]]);
});

test("a true receipt from before a change of key is not called forged, and the file that it needs is named", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(`${link}&at=${noon(1)}`);
  const saved = async (label: string) => readFileSync(await visit.save(label, scratch("saved.json")), "utf8");
  const receipt = { "receipt.json": await saved("Save receipt") };
  const itsTrust = { "trust-with-retired-keys.json": await saved("Save the receipt's trust file") };
  for (const files of [receipt, { ...receipt, ...itsTrust }]) {
    await visit.drop(files);
    assert.equal(await visit.failure(), "retired key");
    assert.match(
      await visit.text("#failure"),
      /change of key.*saved with it, trust.json or trust-with-retired-keys.json.*N that is 1 or more/,
    );
    assert.equal(await visit.page.locator("#failure .bad").count(), 0);
  }
  await visit.open(COMMITTED_PAGE);
  await visit.drop({ ...receipt, ...itsTrust, "trust.json": JSON.stringify(cluster.trust()) });
  assert.match(await visit.text("#failure"), /trust-with-retired-keys.json is the one/);
});

test("a trust file that lacks the batch's auditors is said to be out of date, and not the auditors late", async (t) => {
  const trust = JSON.parse(readFileSync(beforeRise, "utf8")) as { auditors: object[] };
  const outdated = { ...trust, auditors: [{ ...trust.auditors[0], groups: [], key }] };
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  await visit.choose("your own trust file", cluster.write("outdated.json", outdated));
  await visit.drop({ "a.json": operate("prove kim BTC --batch 4") });
  assert.equal(await visit.failure(), "outdated trust file");
  await visit.paste(link);
  assert.equal(await visit.failure(), "outdated trust file");
  assert.match(await visit.text("#failure"), /newest trust.json/);
});
