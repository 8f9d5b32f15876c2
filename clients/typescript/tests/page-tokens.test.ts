// Links that expire.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { check, parseTrust } from "../src/app/check.js";
import { rootbook } from "./cluster.js";
import { browser, cluster, KIM, link as withoutToken, MANY_ASSETS, proofKey } from "./page-fixture.js";
import { COMMITTED_PAGE, Visit } from "./visit.js";

function haveLinksLast(period: string): void {
  const { status, stderr } = rootbook(["links", "-c", cluster.folder, "--last", period]);
  assert.equal(status, 0, stderr);
}

haveLinksLast("1hour");
const link = cluster.link("kim", "BTC", "usdt", "ETH");
const TOKEN = /token=\w+/;

test("a token serves for the link's assets, for others and for the past, and names nobody", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(link);
  assert.deepEqual(await visit.balances(), KIM);
  assert.ok(visit.sent.every(({ url }) => !url.includes("v1/tokens")));

  cluster.submit([["kim", "SOL", "3"]]);
  await cluster.settle();
  await visit.paste(link.replace(/assets=.*&token/, "assets=SOL&batch=0&token"));
  await visit.press("List the changes");
  await visit.page.locator("table.lines").waitFor();
  assert.match(await visit.text("#changes"), /1 change in SOL/);
  for (const { whole } of visit.sent.slice(1)) {
    for (const secret of ["kim", proofKey]) assert.ok(!(await whole).includes(secret));
  }
});

test("a saved page takes a link with the most assets", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(COMMITTED_PAGE);
  await visit.choose("your own trust file", cluster.trustPath);
  await visit.paste(cluster.link("whale", ...MANY_ASSETS));
  assert.match(await visit.text("#summary"), /A0 0\.5/);
});

test("a link with no token, another's token or an old one shows nothing, and says how to get a new one", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(withoutToken);
  assert.equal(await visit.failure(), "expired link");
  await visit.paste(link.replace(TOKEN, TOKEN.exec(cluster.link("lee", "BTC"))?.[0] ?? ""));
  assert.equal(await visit.failure(), "other token");
  await visit.paste(link.replace(/\w\w&key/, "&key"));
  assert.equal(await visit.failure(), "bad link");

  const trust = parseTrust(readFileSync(cluster.trustPath, "utf8"));
  assert.equal((await check(link, trust)).state, "verified");
  haveLinksLast("1second");
  await sleep(1000);
  await visit.paste(link);
  assert.equal(await visit.failure(), "expired link");
  assert.match(await visit.text("#outcome"), /Sign in to the exchange/);
  const checked = await check(link, trust);
  assert.equal("cause" in checked && checked.cause, "expired link");
});
