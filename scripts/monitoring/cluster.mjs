// A small cluster of real processes that closes a batch every 500 ms, with a monitor.

import { execFile, execFileSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export const ROOTBOOK = process.env.ROOTBOOK;
export const BASE_PORT = Number(process.env.BASE_PORT);
export const MONITOR = `127.0.0.1:${BASE_PORT + 30}`;
const PROMETHEUS = `127.0.0.1:${BASE_PORT + 31}`;
const numbered = (kind, count) => Array.from({ length: count }, (_, n) => `${kind}-${n + 1}`);
export const NODES = [
  ...numbered("ledger", 3),
  ...numbered("prover", 2),
  ...numbered("relay", 1),
  ...numbered("auditor", 6),
];

const running = new Map();
const folder = mkdtempSync(join(tmpdir(), "rootbook-monitoring-"));
process.chdir(folder);
process.on("exit", () => {
  running.forEach((child) => child.kill("SIGKILL"));
  rmSync(folder, { recursive: true, maxRetries: 5 });
});
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

export const rootbook = (line) => execFileSync(ROOTBOOK, line.split(" "), { encoding: "utf8" });
export const start = (name, command, ...rest) => running.set(name, spawn(command, rest, { stdio: "ignore" }));
export const kill = (name) => running.get(name).kill("SIGKILL");
export async function pause(name, ms) {
  running.get(name).kill("SIGSTOP");
  await sleep(ms);
  running.get(name).kill("SIGCONT");
}
export const halt = (auditor) => writeFileSync(`c/${auditor}/data/evidence`, "from an earlier halt");
export const get = (url) => fetch(url).then((answer) => answer.json()).catch(() => undefined);
export const survey = () => get(`http://${MONITOR}/status.json`);

export function startPrometheus() {
  writeFileSync("prometheus.yml", rootbook(`monitor --print config --listen ${MONITOR}`));
  writeFileSync("rootbook.rules.yml", rootbook("monitor --print rules"));
  start("prometheus", "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", `--web.listen-address=${PROMETHEUS}`);
}

export async function query(expression) {
  const answer = await get(`http://${PROMETHEUS}/api/v1/query?query=${encodeURIComponent(expression)}`);
  return answer?.data?.result ?? [];
}

export async function until(what, holds) {
  for (const deadline = Date.now() + 120_000; !(await holds()); await sleep(250)) {
    if (Date.now() > deadline) throw new Error(`gave up waiting until ${what}`);
  }
  console.log(`ok: ${what}`);
}

export function init() {
  writeFileSync("books.csv", "account,asset,balance\n1001,BTC,0.5\n");
  writeFileSync("batch.csv", "account,asset,change\n1001,BTC,0.25\n");
  writeFileSync("overdraft.csv", "account,asset,change\n1002,BTC,-1\n");
  const ports = `--base-port ${BASE_PORT} --monitor-port ${BASE_PORT + 10}`;
  rootbook(`init c --genesis books.csv --relays 1 --auditors 6 ${ports}`);
}

/** Starts each node that is not running yet. */
export async function run(...monitorFlags) {
  for (const name of NODES) if (!running.has(name)) start(name, ROOTBOOK, "node", `c/${name}`);
  start("monitor", ROOTBOOK, "monitor", "-c", "c", "--listen", MONITOR, ...monitorFlags);
  await until("every node is ready", async () =>
    (await survey())?.nodes.every((node) => node.state === "ready"),
  );
  closeBatches();
}

/** The file that each batch has, or null while the exchange is idle. */
export const exchange = { file: "batch.csv" };

async function closeBatches() {
  for (let id = 1; ; id += 1) {
    const line = `submit -c c ${exchange.file} --id ${id}`.split(" ");
    const submitted = exchange.file && new Promise((done) => running.set("submit", execFile(ROOTBOOK, line, done)));
    await Promise.all([submitted, sleep(500)]);
  }
}
