// What leaves the monitor, in the programs that take it: spans in an OpenTelemetry collector, and the
// dashboard's queries in Prometheus.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { BASE_PORT, MONITOR, init, pause, query, rootbook, run, start, startPrometheus, until } from "./cluster.mjs";

const COLLECTOR = `127.0.0.1:${BASE_PORT + 32}`;

function startCollector() {
  const ports = `--otlp-http-endpoint ${COLLECTOR} --otlp-grpc-endpoint 127.0.0.1:${BASE_PORT + 33}`;
  const output = "--exporter blackhole --debug-log traces --debug-log-verbosity detailed";
  start("collector", "sh", "-c", `exec "$0" start ${ports} ${output} >spans.log 2>&1`, process.env.ROTEL);
}

/** As the collector has decoded them. */
function spans() {
  const parse = (text) => {
    const field = (name) => text.match(new RegExp(`${name} *: (?:\\w+\\()?([^\\n)]*)`))?.[1];
    const [began, ended] = ["Start time", "End time"].map((name) => Number(field(name)) / 1e6);
    const [id, parent, name, machine] = ["  ID", "Parent ID", "Name", "rootbook.machine"].map(field);
    return { id, parent, name, machine, began, ms: ended - began, slowest: field("rootbook.slowest") };
  };
  return readFileSync("spans.log", "utf8").split(/^Span #\d+$/m).slice(1).map(parse);
}

init();
await run("--otlp", `http://${COLLECTOR}`);
startPrometheus();
await until("with no collector, batches are traced and their spans dropped", async () => {
  const metrics = await (await fetch(`http://${MONITOR}/metrics`)).text();
  return /^rootbook_cluster_dropped_traces_total [1-9]/m.test(metrics);
});
startCollector();
await pause("relay-1", 4000);

const isHeldUp = (span) => span.slowest === "relay" && span.machine === "relay-1" && span.ms > 2000;
await until("the collector has a batch that the relay held up", () => spans().some(isHeldUp));
const all = spans();
const whole = all.find(isHeldUp);
const steps = all.filter((span) => span.parent === whole.id);
assert.ok(Math.abs(steps.reduce((sum, step) => sum + step.ms, 0) - whole.ms) < 1, JSON.stringify(steps));
assert.ok(["compute", "agree", "anchor", "relay"].every((phase) => steps.some((step) => step.name === phase)));
assert.ok(Math.abs(Date.now() - whole.began) < 300_000);

for (const panel of JSON.parse(rootbook("monitor --print dashboard")).panels) {
  for (const { expr, legendFormat = "" } of panel.targets) {
    const labels = [...legendFormat.matchAll(/{{(\w+)}}/g)].map(([, label]) => label);
    const isDrawn = ({ metric, value }) => Number.isFinite(Number(value[1])) && labels.every((label) => metric[label]);
    await until(`${panel.title} has data for "${legendFormat}"`, async () => {
      if (/proof|proved/.test(expr)) rootbook("prove -c c 1001 BTC");
      return (await query(expr.replaceAll("$__rate_interval", "1m"))).some(isDrawn);
    });
  }
}
process.exit(0);
