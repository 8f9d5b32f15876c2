// Which trust file the page goes by.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { Cluster, rootbook } from "./cluster.js";
import { browser, cluster, KIM, link, scratch } from "./page-fixture.js";
import { COMMITTED_PAGE, Visit } from "./visit.js";

test("the saved page asks the server, and uses no trust file but the user's own", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  const saved = await visit.save("Saving this copy", scratch("rootbook.html"));
  assert.ok(readFileSync(saved).equals(readFileSync(COMMITTED_PAGE)), "the server has another page: run cargo build");
  await visit.open(pathToFileURL(saved));
  visit.sent.length = 0;
  assert.equal(await visit.paste(link), "Now choose your trust file");
  assert.equal(visit.sent.length, 0);
  await visit.choose("your own trust file", cluster.trustPath);
  assert.deepEqual(await visit.balances(), KIM);
  assert.match(await visit.text("#summary"), /against your own trust file/);
  assert.deepEqual(
    visit.sent.map(({ url }) => new URL(url).pathname),
    ["/v1/checks"],
  );

  await visit.choose("your own trust file", cluster.write("lax.json", { ...cluster.trust(), require: [] }));
  assert.match(await visit.text("#summary"), /demands no auditor/);
});

test("a trust file among the receipts replaces none that is in use, and is never called the user's own", async (t) => {
  const real = cluster.write("real.json", { ...cluster.trust(), ledger: "11".repeat(32) });
  const files = { "a.json": cluster.receipt("kim", "BTC"), "b.json": JSON.stringify(cluster.trust()) };
  const saved = await Visit.begin(t, browser, { offline: true });
  await saved.open(COMMITTED_PAGE);
  await saved.choose("your own trust file", real);
  for (const offered of [files, { "b.json": files["b.json"] }]) {
    await saved.drop(offered);
    assert.equal(await saved.failure(), "other ledger");
    assert.match(await saved.text("#outcome"), /b.json is the trust file of another ledger, and was not used/);
    assert.match(await saved.text("#trust"), /in use: real.json/);
  }
  await saved.page.reload();
  assert.equal(await saved.drop(files), "Is this your own trust file?");
  assert.deepEqual(await saved.balances(), []);

  const served = await Visit.begin(t, browser);
  await served.open(cluster.url);
  await served.drop(files);
  assert.match(await served.text("#summary"), /against the exchange's trust file/);
});

test("a trust file that is given alone as a receipt passes nothing until the user confirms it", async (t) => {
  const [receipt, trust] = [cluster.receipt("kim", "BTC"), JSON.stringify(cluster.trust())];
  const visit = await Visit.begin(t, browser, { offline: true });
  await visit.open(COMMITTED_PAGE);
  assert.equal(await visit.drop({ "a.json": trust }), "Is this your own trust file?");
  assert.equal(await visit.drop({ "b.json": receipt }), "Is this your own trust file?");
  assert.equal(await visit.drop({ "b.json": receipt, "c.json": receipt }), "Is this your own trust file?");
  assert.equal(await visit.paste(link), "Is this your own trust file?");
  assert.equal(await visit.page.locator("#summary, #trust .good").count(), 0);

  await visit.page.reload();
  await visit.drop({ "a.json": trust });
  await visit.press("Yes, I trust it");
  await visit.drop({ "b.json": receipt });
  assert.match(await visit.text("#summary"), /against your own trust file/);
});

test("another ledger's receipt is called that, though it comes with its own trust file", async (t) => {
  const other = new Cluster([["kim", "BTC", "1000"]], 1);
  t.after(() => other.close());
  await other.settle();
  const mine = cluster.receipt("kim", "BTC");
  const visit = await Visit.begin(t, browser, { offline: true });
  await visit.open(COMMITTED_PAGE);
  await visit.drop({ "a.json": mine, "mine.json": JSON.stringify(cluster.trust()) });
  assert.equal(await visit.press("Yes, I trust it"), "This receipt is genuine");
  const theirs = { "b.json": other.receipt("kim", "BTC"), "theirs.json": JSON.stringify(other.trust()) };
  assert.equal(await visit.drop(theirs), "This receipt is from another ledger");
  assert.equal(await visit.failure(), "other ledger");
  assert.match(await visit.text("#outcome"), /theirs.json is the trust file of another ledger.* in use is mine.json/);
  assert.equal(await visit.paste(other.link("kim", "BTC")), "This link is for another ledger");
  assert.equal(await visit.drop({ "a.json": mine }), "This receipt is genuine");
});

test("a second trust file takes the place of one that is not confirmed, and is otherwise said to be unused", async (t) => {
  const receipt = cluster.receipt("kim", "BTC");
  const strict = JSON.stringify({ ...cluster.trust(), require: [{ at_least: 7 }] });
  const second = { "a.json": receipt, "second.json": JSON.stringify(cluster.trust()) };
  const visit = await Visit.begin(t, browser, { offline: true });
  await visit.open(COMMITTED_PAGE);
  await visit.drop({ "a.json": receipt, "first.json": strict });
  await visit.drop(second);
  assert.equal(await visit.press("Yes, I trust it"), "This receipt is genuine");

  await visit.page.reload();
  await visit.drop({ "a.json": receipt, "first.json": strict });
  await visit.press("Yes, I trust it");
  await visit.drop(second);
  assert.equal(await visit.failure(), "too few cosigners");
  assert.match(await visit.text("#outcome"), /second.json is a trust file, not a receipt, and was not used/);
});

test("whoever chose the wrong file as their trust file can go back to the exchange's, and keeps the link", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(link);
  assert.ok(await visit.page.locator("#use-served").isHidden());
  for (const wrong of [cluster.receipt("kim", "BTC"), { ...cluster.trust(), ledger: "11".repeat(32) }]) {
    await visit.choose("your own trust file", cluster.write("wrong.json", wrong));
    assert.deepEqual(await visit.balances(), []);
    assert.equal(await visit.press("Use the exchange's trust file"), "Your balances are in the books");
  }
});

test("an open tab takes up the exchange's new trust file", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(link);
  await visit.page.route("**/v1/trust", (route) =>
    route.fulfill({ json: { ...cluster.trust(), require: [{ at_least: 5 }] } }),
  );
  await visit.press("Check again");
  assert.match(await visit.text("#auditors"), /At least 5 auditors/);
});

test("a faulty trust file of the user's is not replaced by the exchange's", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  await visit.choose("your own trust file", cluster.write("empty.json", ""));
  assert.equal(await visit.paste(link), "Now choose your trust file");
});

test("a retired key passes no receipt that is given to the page, and links work on", async (t) => {
  const own = new Cluster([["kim", "BTC", "0.5"]], 1, { starts: false });
  t.after(() => own.close());
  const step = (name: string) => {
    const { status, stderr } = rootbook(["signing-key", name, "-c", own.folder]);
    assert.equal(status, 0, stderr);
  };
  step("add");
  for (const role of ["ledger", "relay", "prover", "auditor"]) own.start(`${role}-1`);
  await own.settle();
  step("use");
  own.submit([["kim", "BTC", "1"]]);
  await own.settle();
  const underOldKey = own.receipt("kim", "BTC");
  own.submit([["kim", "BTC", "2"]]);
  await own.settle();
  step("retire");

  const visit = await Visit.begin(t, browser);
  assert.equal(await visit.open(own.link("kim", "BTC")), "Your balance is in the books");
  await visit.drop({ "old.json": underOldKey });
  assert.equal(await visit.failure(), "retired key");
  await visit.drop({ "old.json": JSON.stringify({ ...(JSON.parse(underOldKey) as object), cosignatures: [] }) });
  assert.equal(await visit.failure(), "untrusted");
  await visit.drop({ "old.json": underOldKey });
  await visit.choose("your own trust file", join(own.folder, "earlier-trust/up-to-batch-1.json"));
  assert.equal((await visit.balances()).length, 1);
});
