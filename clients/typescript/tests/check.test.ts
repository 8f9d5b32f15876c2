// One call takes an app from a link to verified balances, or says why not.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { check, parseTrust } from "../src/app/check.js";
import { Cluster } from "./cluster.js";

const cluster = new Cluster(
  [
    ["kim", "BTC", "0.5"],
    ["kim", "USDT.DEBT", "40"],
  ],
  1,
);
after(() => cluster.close());
await cluster.settle();
const trust = parseTrust(readFileSync(cluster.trustPath, "utf8"));
const link = cluster.link("kim", "BTC", "USDT", "USDT.DEBT");

async function outcome(address: string): Promise<string> {
  const checked = await check(address, trust);
  return "cause" in checked ? `${checked.state}: ${checked.cause}` : checked.state;
}

test("a link gives the balances, the debts, the auditors and a receipt", async () => {
  const shown = await check(link, trust);
  assert.ok(shown.state === "verified");
  assert.deepEqual(shown.balances, [
    { asset: "BTC", balance: "0.5" },
    { asset: "USDT", balance: null },
  ]);
  assert.deepEqual([shown.debts, shown.auditors], [[{ asset: "USDT", balance: "40" }], ["auditor-1"]]);
  assert.equal(cluster.verify(cluster.write("receipt.json", shown.receipt)).root, shown.root);
  assert.equal(await outcome(link.slice(0, -2)), "refused: bad link");
});

test("a server's lie is refused, its doubt is passed on, and its silence is only silence", async (t) => {
  let edit = (answer: string) => answer;
  const between = createServer((request, response) => {
    void text(request)
      .then((body) => fetch(new URL(request.url ?? "", cluster.url), body ? { method: "POST", body } : {}))
      .then(async (answer) => response.end(edit(await answer.text())));
  });
  await once(between.listen(0, "127.0.0.1"), "listening");
  t.after(() => between.close());
  const far = link.replace(cluster.url, `http://127.0.0.1:${(between.address() as AddressInfo).port}/`);
  edit = (answer) => answer.replace('"0.5"', '"5"');
  assert.equal(await outcome(far), "refused: false answer");
  edit = (answer) => answer.replace('"stale":false', '"stale":true');
  assert.equal(await outcome(far), "stale");
  assert.equal(await outcome(far.replace("&key", "&batch=0&key")), "verified");

  between.close();
  between.closeAllConnections();
  assert.equal(await outcome(far), "unavailable: unreachable");
  assert.equal(await outcome(far.replace("&key", `&also=${encodeURIComponent(cluster.url)}&key`)), "verified");
});
