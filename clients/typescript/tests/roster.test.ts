import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, readFileSync, rmSync } from "node:fs";
import { basename, join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Cluster, rootbook } from "./cluster.js";

const COMMAND = fileURLToPath(new URL("../src/cli/main.js", import.meta.url));
const UNLISTED = "the roster does not list its key";
const SERVERS = ["ledger-1", "relay-1", "prover-1"];

/** The cluster's relay has a new key. `putBack` runs every server on its files from before that. */
function setUp(t: TestContext) {
  const cluster = new Cluster([["kim", "BTC", "1"]], 1, { starts: false });
  const [before, own] = [join(cluster.scratch, "before"), join(cluster.scratch, "auditor")];
  const stopAll = () => Promise.all(SERVERS.map((name) => cluster.stop(name)));
  let stopAuditor = () => Promise.resolve();
  t.after(async () => {
    await stopAuditor();
    await cluster.close();
  });
  cpSync(cluster.folder, before, { recursive: true });
  cpSync(join(cluster.folder, "auditor-1"), own, { recursive: true, filter: (path) => basename(path) !== "data" });
  for (const step of [["add", "relay-1"], ["use"], ["retire"]])
    assert.equal(rootbook(["certificates", ...step, "-c", cluster.folder]).status, 0);
  const newRoster = join(cluster.scratch, "roster.toml");
  cpSync(join(cluster.folder, "exchange/roster.toml"), newRoster);
  const relay = /name = "relay-1"[^]*?address = "(.+)"/.exec(readFileSync(newRoster, "utf8"))?.[1] ?? "";

  const startServers = () => {
    for (const name of SERVERS) cluster.start(name);
  };
  const putBack = async () => {
    await stopAuditor();
    await stopAll();
    rmSync(cluster.folder, { recursive: true });
    cpSync(before, cluster.folder, { recursive: true });
    startServers();
  };
  /** Gives a function that waits for a line of its log, and returns all of that. */
  const audit = () => {
    const files = ["--ca", "ca.pem", "--trust", "trust.json", "--key", "key.pem", "--data", "data"];
    const child = spawn(process.execPath, [COMMAND, "audit", "--relay", relay, "--form", "blind", ...files], {
      cwd: own,
    });
    stopAuditor = async () => {
      if (child.kill("SIGKILL")) await once(child, "exit");
    };
    let log = "";
    child.stderr.on("data", (chunk: Buffer) => (log += chunk.toString()));
    return async (line: RegExp) => {
      const deadline = Date.now() + 60_000;
      while (!line.test(log)) {
        assert.ok(Date.now() < deadline, log);
        await sleep(10);
      }
      return log;
    };
  };
  return { own, newRoster, startServers, putBack, audit };
}

test("an auditor follows a relay's change of key unaided, and then shuns the old one", async (t) => {
  const { startServers, putBack, audit } = setUp(t);
  startServers();
  await audit()(/ready/);
  await putBack();
  assert.doesNotMatch(await audit()(new RegExp(`ready|${UNLISTED}`)), /ready/);
});

test("an open stream ends when its key is retired", async (t) => {
  const { own, newRoster, putBack, audit } = setUp(t);
  await putBack();
  const until = audit();
  await until(/ready/);
  cpSync(newRoster, join(own, "roster.toml"));
  await until(new RegExp(`stale: .*${UNLISTED}`));
});
