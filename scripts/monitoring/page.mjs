// The status page in Chromium, at the size of a phone and of a desk, as a cluster goes wrong.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { request } from "node:https";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

import { BASE_PORT, MONITOR, ROOTBOOK, exchange, halt, init, kill, pause, rootbook, run, start, survey, until } from "./cluster.mjs";

const { chromium } = createRequire(new URL("../../clients/typescript/", import.meta.url))("playwright-core");
const MARKUP = `<img src=x onerror="document.title='run'"><b>${"unbroken".repeat(12)}</b>`;

/** Auditors are outsiders, and choose the text of their own reports. */
function reportAs(auditor, detail) {
  const [ca, cert, key] = ["ca", "cert", "key"].map((name) => readFileSync(`c/${auditor}/${name}.pem`));
  const relay = `https://127.0.0.1:${BASE_PORT + 7}/v1/reports`;
  request(relay, { method: "POST", ca, cert, key }).end(JSON.stringify({ state: "halted", detail }));
}

init();
await run();
const executablePath = execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
const [asked, errors] = [new Set(), []];
page.on("request", (call) => asked.add(new URL(call.url()).host));
page.on("pageerror", (error) => errors.push(error));
await page.goto(`http://${MONITOR}/`);
const shows = (id, text) => until(`${id} shows ${text}`, async () => (await page.textContent(id)).includes(text));

async function look(name) {
  for (const [size, width, colorScheme] of [["phone", 360, "light"], ["desk", 1200, "dark"]]) {
    await page.setViewportSize({ width, height: 740 });
    await page.emulateMedia({ colorScheme });
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width);
    if (process.env.SHOTS) await page.screenshot({ path: `${process.env.SHOTS}/${name}-${size}.png`, fullPage: true });
  }
}

await until("a dozen batches are published", async () => (await survey()).batch > 12);
await shows("#roots", (await survey()).roots[0].root);
await shows("#verdict", "All is well");
await until("each auditor has a latency", async () => {
  const latencies = await page.locator("#auditors .latency").allTextContents();
  return latencies.length === 6 && latencies.every((text) => /^[\d.]+ m?s$/.test(text));
});
await look("well");

await pause("relay-1", 3000);
await shows("header", " was slow, at ");
await shows("#slow", "relay at relay-1");
const heldUp = (await survey()).slow_batches.find((trace) => trace.slowest === "relay");
await look("slow");
await until("a slow batch has left the newest roots", async () => (await survey()).batch > heldUp.batch + 12);
assert.ok(await page.locator("#slow tr").first().isVisible());

exchange.file = null;
await shows("#verdict", "Ready, but no batch arrives");
assert.equal(await page.getAttribute("#verdict", "class"), "slow");
await look("idle");

// A backlog comes far faster than auditors report. One that has all that the last survey had is keeping up.
const surveys = [];
const record = async (route) => {
  surveys.push(await survey());
  await route.fulfill({ json: surveys.at(-1) });
};
await page.route("**/status.json", record);
const lastId = Number((await survey()).id);
const stream = spawn(ROOTBOOK, `stream -c c --after ${lastId}`.split(" "), { stdio: ["pipe", "ignore", "inherit"] });
const exit = once(stream, "exit");
for (let id = lastId + 1; surveys.length < 6; id += 1) {
  stream.stdin.write(`{"open":${id}}\n{"close":${id},"rows":0}\n`);
  await sleep(20);
}
stream.stdin.end();
await look("backlog");
assert.deepEqual(await exit, [0, null]);
await page.unrouteAll({ behavior: "wait" });
for (const [place, later] of surveys.slice(1).entries()) {
  const earlier = surveys[place];
  const keepsUp = (node) => node.batch >= earlier.batch && later.time_ms - earlier.time_ms < 2000;
  const auditors = later.nodes.filter((node) => node.role === "auditor");
  assert.deepEqual(auditors.filter((node) => keepsUp(node) && node.state === "stale"), []);
}
await shows("#verdict", "Ready, but no batch arrives");

// Four of the six must cosign, and no batch is waiting to show that they cannot.
const stopped = ["auditor-4", "auditor-5", "auditor-6"];
stopped.slice(1).forEach(kill);
for (const name of stopped.slice(1)) await shows("body", `${name} is not heard from`);
await until("four auditors are enough", async () => (await page.getAttribute("#verdict", "class")) === "slow");
kill(stopped[0]);
await shows("#verdict", "Too few auditors are at work, so no new batch can have receipts");
assert.equal(await page.getAttribute("#verdict", "class"), "bad");
for (const name of stopped) start(name, ROOTBOOK, "node", `c/${name}`);
await shows("#verdict", "Ready, but no batch arrives");

exchange.file = "overdraft.csv";
await shows("#verdict", "was rejected: ");

// The ledger never sees this file, and still remembers the overdraft.
exchange.file = null;
const id = Number((await survey()).id) + 1;
writeFileSync("long.csv", `account,asset,change\n${"1001,BTC,1\n".repeat(100_001)}`);
rootbook(`spool add spool long.csv --id ${id}`);
start("spool", ROOTBOOK, "spool", "follow", "-c", "c", "spool");
await shows("#verdict", `id ${id} was rejected: ${id}.csv: line 100002: too many rows`);
assert.equal(await page.getAttribute("#verdict", "class"), "bad");
await look("stopped");
kill("spool");
exchange.file = "batch.csv";
await shows("#verdict", "All is well");

// The monitor learns no amounts.
await page.route("**/status.json", async (route) => {
  const json = await survey();
  const rejected = 'id 9 was rejected: limit: the batch adds "..." BTC, and the most is "..."; see `approve`';
  await route.fulfill({ json: { ...json, nodes: json.nodes.map((node) => ({ ...node, rejected })) } });
});
await shows("#verdict", "the batch adds more BTC than its limit; see approve");
await page.unrouteAll({ behavior: "wait" });
const columns = await page.locator("th.wide").allTextContents();
assert.deepEqual(columns, [...new Set(columns)]);

// As if only the leader and one more ledger node were left, and that one were new, or split with a dead worker.
let hasDeadWorker = false;
await page.route("**/status.json", async (route) => {
  const json = await survey();
  const [other, removed] = json.nodes.filter((node) => node.role === "ledger" && !node.leader);
  const worker = { name: "worker", role: "worker", state: "down", part: { slices: "0-31", of: other.name } };
  other.state = "joining";
  json.nodes = json.nodes.filter((node) => node !== removed).concat(hasDeadWorker ? [worker] : []);
  await route.fulfill({ json });
});
await shows("#verdict", "is joining");
assert.equal(await page.getAttribute("#verdict", "class"), "slow");
hasDeadWorker = true;
await shows("#verdict", "Too few ledger nodes have all their workers");
assert.equal(await page.getAttribute("#verdict", "class"), "bad");
await page.unrouteAll({ behavior: "wait" });
await shows("#verdict", "All is well");

halt("auditor-2");
kill("auditor-3");
kill("prover-2");
await shows("#troubles", "auditor-3 is not heard from");
reportAs("auditor-3", MARKUP);
await shows("#auditors", MARKUP);
await shows("#verdict", "auditor-2 is halted");
await shows("#troubles", "prover-2 is down");
assert.equal(await page.locator("img, b").count(), 0);
await look("faults");

// A server of the first slices does not make up for a whole one.
rootbook(`prover add -c c --at 127.0.0.1:${BASE_PORT + 35} --slices 0-31`);
start("prover-3", ROOTBOOK, "node", "c/prover-3");
await until("prover-3 is ready", async () =>
  (await survey()).nodes.some(({ name, state }) => name === "prover-3" && state === "ready"),
);
assert.notEqual((await survey()).can_prove, false);
kill("prover-1");
await shows("#troubles", "Users cannot get proofs");
kill("relay-1");
await shows("#troubles", "No relay answers");

kill("monitor");
await shows("#verdict", "The monitor does not answer");
assert.deepEqual([[...asked], errors], [[MONITOR], []]);
await browser.close();
process.exit(0);
