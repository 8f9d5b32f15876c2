// Times an app's `check(link)` against a real cluster. Any arguments are a second program to time,
// which is given the trust file and the link.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { check, parseTrust } from "../src/app/check.js";
import { Cluster, type Row } from "../tests/cluster.js";

const ENTRIES = 500_000;
const AUDITORS = 30;
const RUNS = 21;

const [program, ...flags] = process.argv.slice(2);
const assets = Array.from({ length: 1_000 }, (_, index) => `A${index}`);
const others = Array.from({ length: ENTRIES - assets.length }, (_, index): Row => [`u${index}`, "BTC", "1"]);
const cluster = new Cluster([...assets.map((asset): Row => ["whale", asset, "1.5"]), ...others], AUDITORS);
try {
  await cluster.settle();
  const trust = parseTrust(readFileSync(cluster.trustPath, "utf8"));
  for (const count of [1, assets.length]) {
    const link = cluster.link("whale", ...assets.slice(0, count));
    const timesMs = [];
    for (let run = 0; run < RUNS; run++) {
      const began = performance.now();
      const shown = await check(link, trust);
      timesMs.push(Math.round(performance.now() - began));
      assert.ok(shown.state === "verified");
      assert.equal(shown.balances.filter(({ balance }) => balance === "1.5").length, count);
    }
    const [first] = timesMs;
    console.log(`${count} assets: first ${first} ms, median ${timesMs.sort((a, b) => a - b)[RUNS >> 1]} ms`);
    if (program) execFileSync(program, [...flags, cluster.trustPath, link], { stdio: "inherit" });
  }
} finally {
  await cluster.close();
}
