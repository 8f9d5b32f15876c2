// Receipts that are given to the page.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { parseTrust, Refusal, verifyJointReceipt, verifyReceipt } from "../src/verifier/index.js";
import { rootbook } from "./cluster.js";
import { browser, cluster, HOSTILE, KIM, proofKey, scratch } from "./page-fixture.js";
import { COMMITTED_PAGE, SCREENS, Visit } from "./visit.js";

test("offline, the saved page checks receipts that are chosen or dropped, and explains those that fail", async (t) => {
  const visit = await Visit.begin(t, browser, { offline: true });
  const [single, trust] = [cluster.receipt("kim", "BTC"), cluster.trust()];
  await visit.open(COMMITTED_PAGE);
  assert.equal(
    await visit.drop({ "a.json": cluster.receipt("kim", "BTC", "USDT", "ETH"), "b.json": JSON.stringify(trust) }),
    "Is this your own trust file?",
  );
  assert.equal(await visit.press("Yes, I trust it"), "This receipt is genuine");
  assert.deepEqual(await visit.balances(), KIM);
  assert.equal(
    await visit.choose("receipt", cluster.write("single.json", `\uFEFF${single}`)),
    "This receipt is genuine",
  );
  assert.deepEqual(await visit.balances(), KIM.slice(0, 1));

  for (const [cause, text] of [
    ["false receipt", single.replace('"0.5"', '"5"')],
    ...['"0"', '"-5"', '"5e3"', '"1,000"', "5"].map((to) => ["false receipt", single.replace('"0.5"', to)] as const),
    ["false receipt", single.replace('"kim"', '"lee"')],
    ["bad file", '{"version": 1}'],
    ["bad file", single.slice(0, -9)],
    ["bad file", `"${'\\"'.repeat(1 << 20)}`],
    ["bad file", single + " ".repeat(16 << 20)],
  ] as const) {
    await visit.choose("receipt", cluster.write("faulty.json", text));
    assert.equal(await visit.failure(), cause);
  }
  await visit.drop({ "single.json": single });
  for (const [cause, change] of Object.entries({
    "other ledger": { ledger: "11".repeat(32) },
    "retired key": { ledger_keys: [{ key: trust.auditors[0]?.key }] },
    untrusted: { auditors: [], require: [], ledger_keys: [{ key: trust.auditors[0]?.key }] },
    "too few cosigners": { require: [{ at_least: 7 }] },
    "bad trust file": { requires: [] },
  })) {
    await visit.choose("your own trust file", cluster.write("faulty-trust.json", { ...trust, ...change }));
    assert.equal(await visit.failure(), cause);
  }
  assert.deepEqual(visit.sent, []);
});

test("each of several files gets its own verdict, in either order", async (t) => {
  const visit = await Visit.begin(t, browser, { ...SCREENS["a dark phone"], offline: true });
  const [real, trust] = [cluster.receipt("kim", "BTC"), JSON.stringify(cluster.trust())];
  const edited = real.replace('"0.5"', '"5"');
  const verdicts = () => visit.page.locator("#files .file-name, #files .verdict h2").allTextContents();
  await visit.open(COMMITTED_PAGE);
  await visit.drop({ "trust.json": trust });
  await visit.press("Yes, I trust it");
  for (const files of [
    { "edited.json": edited, "real.json": real },
    { "real.json": real, "edited.json": edited },
  ]) {
    assert.equal(await visit.drop(files), "1 of 2 files did not pass");
    assert.deepEqual(await verdicts(), [
      "edited.json",
      "This receipt is false",
      "real.json",
      "This receipt is genuine",
    ]);
    assert.deepEqual(await visit.balances(), KIM.slice(0, 1));
  }
  assert.equal(await visit.drop({ [HOSTILE]: " ".repeat(17 << 20), "real.json": real }), "1 of 2 files did not pass");
  await visit.assertFitsScreen();
  assert.equal(await visit.drop({ "a.json": real, "b.json": real }), "All 2 receipts are genuine");
  await visit.drop({ "real.json": real, "ours.json": trust, "theirs.json": trust });
  assert.equal(await visit.failure(), "several trust files");
});

test("a receipt that is not UTF-8 is refused", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  const [before = "", behind = ""] = cluster.receipt("a\uFFFD", "BTC").split("\uFFFD");
  writeFileSync(scratch("bytes.json"), Buffer.concat([Buffer.from(before), Buffer.of(0xff), Buffer.from(behind)]));
  await visit.choose("receipt", scratch("bytes.json"));
  assert.equal(await visit.failure(), "bad file");
});

test("the package and `rootbook verify` agree on joint receipts, sound and forged", () => {
  const trust = parseTrust(cluster.trust());
  type Joint = { entries: Record<string, unknown>[] };
  const joint = JSON.parse(cluster.receipt("kim", "BTC", "USDT", "ETH")) as Joint;
  const held = JSON.parse(cluster.receipt("kim", "BTC", "USDT")) as Joint;
  const [btc, usdt, eth] = joint.entries;
  const withoutKey = { reveals_proof_key: false, proof_key: null, certificate: null };
  for (const sound of [joint, held, { ...joint, entries: [eth, btc, usdt, btc] }]) {
    assert.deepEqual(
      verifyJointReceipt(trust, sound).entries,
      cluster.verify(cluster.write("joint.json", sound)).entries,
    );
    assert.throws(() => verifyReceipt(trust, sound), /verifyJointReceipt/);
  }
  for (const [name, forged] of Object.entries({
    "no entries": { ...held, entries: [] },
    "an entry left out": { ...joint, entries: [btc, eth] },
    "another balance": { ...joint, entries: [btc, { ...usdt, balance: "1" }, eth] },
    "a balance denied": { ...joint, entries: [btc, { ...usdt, balance: null }, eth] },
    "a balance left out": { ...joint, entries: [btc, usdt, { ...eth, balance: undefined }] },
    "a balance of zero": { ...joint, entries: [btc, usdt, { ...eth, balance: "0" }] },
    "an unknown field": { ...joint, entries: [btc, usdt, { ...eth, note: "" }] },
    "an entry as a list": { ...held, entries: [btc, [usdt?.asset, usdt?.balance, usdt?.nonce]] },
    "both shapes": { ...joint, ...btc },
    "an absence with no key": { ...joint, ...withoutKey },
    "a key with no absence": { ...held, proof_key: proofKey },
  })) {
    assert.throws(() => verifyJointReceipt(trust, forged), Refusal, name);
    assert.equal(
      rootbook(["verify", cluster.write("joint.json", forged), "--trust", cluster.trustPath]).status,
      1,
      name,
    );
  }
});
