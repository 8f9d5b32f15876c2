// Nodes that really stop. These tests change the cluster, so their order matters.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Row } from "./cluster.js";
import { browser, cluster, KIM, link, scratch } from "./page-fixture.js";
import { COMMITTED_PAGE, Visit } from "./visit.js";

test("a trust file can demand 2 regulators and 3 market makers", async (t) => {
  const trust = cluster.trust();
  const own = cluster.write("groups.json", {
    ...trust,
    auditors: trust.auditors.map((auditor, index) => ({
      ...auditor,
      groups: [index < 2 ? "regulators" : "market makers"],
    })),
    require: [
      { at_least: 2, group: "regulators" },
      { at_least: 3, group: "market makers" },
    ],
  });
  const visit = await Visit.begin(t, browser);
  await visit.open(COMMITTED_PAGE);
  await visit.choose("your own trust file", own);
  await Promise.all([cluster.stop("auditor-2"), cluster.stop("auditor-6")]);
  const batch = cluster.submit([["kim", "ETH", "3"]]);
  await visit.paste(link);
  assert.equal(await visit.failure(), "too few cosigners");
  assert.match(await visit.text("#failure"), /At least 2 auditors from regulators 1 cosigned/);

  cluster.start("auditor-2");
  await cluster.settle(5);
  assert.equal(await visit.press("Try again"), "Your balances are in the books");
  assert.match(
    await visit.text("#auditors"),
    /regulators 2 cosigned .* market makers 3 cosigned .* auditor-2 regulators .* auditor-6 not in this receipt/,
  );
  assert.equal(cluster.verify(await visit.save("Save receipt", scratch("groups-receipt.json")), own).batch, batch);

  assert.match(await visit.paste(`${link}&batch=0`), /^Your balances were in the books just after \d+ \w+ 20\d\d/);
  assert.equal(await visit.page.locator("#summary .verdict .good").count(), 0);
  assert.deepEqual(await visit.balances(), KIM);
  assert.match(await visit.text("#summary"), /The link asked for this batch/);
  assert.equal(await visit.press("Check the newest batch"), "Your balances are in the books");

  cluster.submit([["kim", "ETH", "4"]]);
  await cluster.settle(5);
  await visit.press("Check again");
  assert.deepEqual((await visit.balances()).at(-1), ["ETH", "4"]);
});

test("while auditors are away, the newest cosigned batch is shown as out of date", async (t) => {
  const visit = await Visit.begin(t, browser);
  const away = ["auditor-1", "auditor-3"];
  await Promise.all(away.map((name) => cluster.stop(name)));
  cluster.submit([["kim", "ETH", "5"]]);
  const cosigned = cluster.submit([["kim", "ETH", "6"]]) - 2;
  assert.match(await visit.open(link), /but may be out of date/);
  assert.match(await visit.text("#summary"), /2 later batches are still waiting/);
  assert.deepEqual((await visit.balances()).at(-1), ["ETH", "4"]);
  assert.equal(cluster.verify(await visit.save("Save receipt", scratch("behind.json"))).batch, cosigned);

  // A saved trust file may go on asking for auditors who have left.
  const saved = await Visit.begin(t, browser);
  await saved.open(COMMITTED_PAGE);
  await saved.choose("your own trust file", cluster.trustPath);
  await saved.paste(link);
  assert.match(await saved.text("#summary"), /if it lasts, get the newest trust file/);
  const receipt = JSON.parse(readFileSync(scratch("behind.json"), "utf8")) as { cosignatures: string[] };
  await saved.drop({ "a.json": JSON.stringify({ ...receipt, cosignatures: receipt.cosignatures.slice(0, 1) }) });
  assert.match(await saved.text("#failure"), /newest trust file.*stolen since, get a new receipt/);

  cluster.stream(Array.from({ length: 130 }, (): [string, Row[]] => [new Date().toISOString(), [["kim", "ETH", "7"]]]));
  assert.match(await visit.press("Check again"), /but may be out of date/);
  assert.deepEqual((await visit.balances()).at(-1), ["ETH", "4"]);
  for (const name of away) cluster.start(name);
  await cluster.settle(5);
  assert.equal(await visit.press("Check again"), "Your balances are in the books");
});

test("with the ledger down the answer is stale, and with the server down there is none", async (t) => {
  const visit = await Visit.begin(t, browser);
  await cluster.stop("ledger-1");
  assert.match(await visit.open(link), /but may be out of date/);
  assert.match(await visit.text("#summary"), /This answer is stale/);
  assert.match(await visit.paste(`${link}&batch=0`), /^Your balances were in the books just after [^,]*$/);
  assert.match(await visit.text("#summary .note.caution >> nth=0"), /The server is stale/);
  await cluster.stop("prover-1");
  await visit.paste(link);
  assert.equal(await visit.failure(), "unreachable");
});
