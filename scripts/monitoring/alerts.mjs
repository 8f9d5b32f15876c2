// A real Prometheus, on the files that `rootbook monitor --print` gives, while faults are caused.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";

import { NODES, ROOTBOOK, halt, init, kill, query, run, start, startPrometheus, survey, until } from "./cluster.mjs";

function fires(alert, node) {
  const series = `ALERTS{alertstate="firing",alertname="Rootbook${alert}",node="${node ?? ""}"}`;
  return until(`${alert} fires for ${node ?? "the cluster"}`, async () => (await query(series)).length > 0);
}

function giveCertificateOfThreeDays(prover) {
  const files = `-keyout c/${prover}/short-key.pem -out c/${prover}/short.pem`;
  const line = `req -x509 -newkey ed25519 -nodes -subj /CN=localhost -days 3 ${files}`;
  execFileSync("openssl", line.split(" "), { stdio: "ignore" });
  const config = `c/${prover}/node.toml`;
  execFileSync("sed", ["-i", '/^\\[public\\]/a certificate = "short.pem"\\nkey = "short-key.pem"', config]);
}

/** The mount is private to the node's process. */
function startOnSmallDisk(node) {
  const mount = `mount -t tmpfs -o size=600m tmpfs c/${node}/data`;
  start(node, "unshare", "-rm", "sh", "-c", `${mount} && exec "$0" node c/${node}`, ROOTBOOK);
}

init();
giveCertificateOfThreeDays("prover-2");
startOnSmallDisk("auditor-6");
await run();
startPrometheus();
await until("every node and the monitor are scraped", async () => (await query("up == 1")).length === NODES.length + 1);
await fires("CertificateExpiring", "prover-2");
// A busy machine may really be late or short of disk.
assert.deepEqual(await query('ALERTS{alertstate="firing",alertname!~".*(Certificate|Late|Disk).*"}'), []);

halt("auditor-2");
kill("auditor-3");
kill("auditor-4");
await fires("AuditorHalted", "auditor-2");

const ledgers = (await survey()).nodes.filter((node) => node.role === "ledger");
const followers = ledgers.filter((node) => !node.leader).map((node) => node.name);
followers.forEach(kill);
await Promise.all([fires("NoLeader"), fires("NoNewRoot"), fires("ProofServerStale", "prover-1"), fires("RootNotCosigned")]);
followers.forEach((name) => start(name, ROOTBOOK, "node", `c/${name}`));
await until("NoLeader ends", async () => (await query('ALERTS{alertname="RootbookNoLeader"}')).length === 0);
await Promise.all([fires("RootLate"), fires("NodeDown", "auditor-3"), fires("AuditorLagging", "auditor-3")]);
await fires("DiskLow", "auditor-6");
process.exit(0);
