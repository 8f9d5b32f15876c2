// The auditor of a ledger that has had a key stolen or retired.
import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { encodeEvidence } from "../src/auditor/evidence.js";
import { Identity } from "../src/auditor/index.js";
import { ModelLedger, TRUST, trustUpTo } from "./model-ledger.js";
import { cosigned, forkAt, setUp, until } from "./service-fixture.js";

// The saved header once introduced its own signer, whom the trust file no longer led to.
test("stops following a thief's key once the key that handed over to it is retired", async (t) => {
  const { ledger, first, second, logged, start, stop } = await setUp(t);
  ledger.publish([[1, 2]], Identity.fromSeed(new Uint8Array(32).fill(0x44)));
  ledger.publish([[1, 3]]);
  start();
  await until(() => cosigned(first, 2n));
  await stop();

  for (const relay of [first, second]) relay.pieces = ledger.pieces();
  ledger.publish([[1, 4]]);
  start(trustUpTo(1));
  await until(() => cosigned(first, 3n) ?? logged.some((line) => line.includes("is not trusted")));
  assert.equal(cosigned(first, 3n), undefined);
});

test("stops following a thief's key that is retired while it runs", async (t) => {
  const { ledger, first, logged, start } = await setUp(t);
  ledger.publish([[1, 2]], Identity.fromSeed(new Uint8Array(32).fill(0x44)));
  ledger.publish([[1, 3]]);
  let trust = TRUST;
  start(() => trust);
  await until(() => cosigned(first, 2n));
  trust = trustUpTo(1);
  ledger.publish([[1, 4]]);
  await until(() => cosigned(first, 3n) ?? logged.some((line) => line.includes("is not trusted")));
  assert.equal(cosigned(first, 3n), undefined);
});

test("passes over a relay's evidence that a thief could sign", async (t) => {
  const { ledger, first, start } = await setUp(t);
  const successor = Identity.fromSeed(new Uint8Array(32).fill(0x44));
  ledger.publish([[1, 2]], successor);
  ledger.publish([[1, 3]]);
  const stolen = trustUpTo(1).ledgerKeys.map((key) => ({ ...key, certifies: false }));
  start({ ...TRUST, ledgerKeys: [...stolen, { key: successor.publicKey, lastBatch: null, certifies: true }] });
  await until(() => cosigned(first, 2n));
  Object.assign(first, { contradiction: forkAt(1), contradictionsAsked: 0 });
  await until(() => first.contradictionsAsked >= 2);
  ledger.publish([[1, 4]]);
  await until(() => cosigned(first, 3n));
});

for (const isStolen of [true, false]) {
  test(`a second header under a ${isStolen ? "stolen key is passed over" : "retired key halts it"}`, async (t) => {
    const { ledger, first, second, start, stop } = await setUp(t);
    const successor = Identity.fromSeed(new Uint8Array(32).fill(0x44));
    ledger.publish([[1, 2]], successor);
    ledger.publish([[1, 3]]);
    const retired = trustUpTo(1).ledgerKeys.map((key) => ({ ...key, certifies: !isStolen }));
    const trust = {
      ...TRUST,
      ledgerKeys: [...retired, { key: successor.publicKey, lastBatch: null, certifies: true }],
    };
    start(trust);
    await until(() => cosigned(second, 2n));
    first.ledger = new ModelLedger(2, 60);
    first.ledger.publish([[1, 77]]);
    first.contradictionsAsked = 0;
    // It compares heads as often as it asks for evidence.
    await until(() => second.evidence ?? first.contradictionsAsked >= (isStolen ? 3 : Infinity));
    await stop();
    ledger.publish([[1, 4]]);
    start(trust);
    await until(() => second.evidence ?? cosigned(second, 3n));
    assert.equal(second.evidence === null, isStolen);
  });
}

for (const what of ["batch", "piece"]) {
  test(`takes no ${what} from a relay whose newest is under a stolen key`, async (t) => {
    const { ledger, first, second, start } = await setUp(t);
    const successor = Identity.fromSeed(new Uint8Array(32).fill(0x44));
    ledger.publish([[1, 2]], successor);
    ledger.publish([[1, 3]]);
    first.ledger = new ModelLedger(2, 60);
    first.ledger.publish([[1, 77]]);
    if (what === "piece") first.pieces = first.ledger.pieces();
    const stolen = trustUpTo(1).ledgerKeys.map((key) => ({ ...key, certifies: false }));
    start({ ...TRUST, ledgerKeys: [...stolen, { key: successor.publicKey, lastBatch: null, certifies: true }] });
    await until(() => second.evidence ?? cosigned(second, 2n));
    assert.equal(second.evidence, null);
  });
}

/** The first key signs a handover and is stolen, and the next key signs a batch. Gives the trust file. */
function stealTheKey(ledger: ModelLedger, lastAmount = 3) {
  const successor = Identity.fromSeed(new Uint8Array(32).fill(0x44));
  const stolen = trustUpTo(ledger.batches.length).ledgerKeys.map((key) => ({ ...key, certifies: false }));
  ledger.publish([[1, 2]], successor);
  ledger.publish([[1, lastAmount]]);
  return { ...TRUST, ledgerKeys: [...stolen, { key: successor.publicKey, lastBatch: null, certifies: true }] };
}

test("after a restart, takes no piece from a misled relay", async (t) => {
  const { ledger, first, second, start, stop } = await setUp(t);
  for (const amount of [8, 9]) ledger.publish([[1, amount]]);
  const trust = stealTheKey(ledger);
  for (const relay of [first, second]) relay.pieces = ledger.pieces();
  start(trust);
  await until(() => cosigned(second, 4n));
  await stop();
  first.ledger = new ModelLedger(2, 60);
  first.ledger.publish([[1, 77]]);
  first.pieces = first.ledger.pieces();
  ledger.publish([[1, 4]]);
  start(trust);
  await until(() => second.evidence ?? cosigned(second, 5n));
  assert.equal(second.evidence, null);
});

test("a thief's evidence does not halt a replay under the stolen key", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  Object.assign(first, { contradiction: forkAt(1), oldestDelta: 2 });
  second.isDown = true;
  start(stealTheKey(ledger));
  await until(() => first.evidence ?? first.contradictionsAsked >= 2);
  first.oldestDelta = 1;
  await until(() => first.evidence ?? cosigned(first, 2n));
  assert.equal(first.evidence, null);
});

for (const signer of ["stolen", "next"]) {
  test(`a relay's evidence of a bad slice under the ${signer} key halts a replay under the stolen key`, async (t) => {
    const { ledger, first, second, dataFolder, start, stop } = await setUp(t);
    if (signer === "stolen") ledger.publish([[1, 1]]);
    const trust = stealTheKey(ledger, signer === "next" ? 2 : 3);
    start(trust);
    await until(() => first.evidence);
    await stop();
    rmSync(join(dataFolder, "evidence.bin"));
    if (signer === "next") {
      const atHandover = new ModelLedger(2, 60);
      atHandover.publish([[1, 2]]);
      first.pieces = atHandover.pieces();
    }
    Object.assign(first, { contradiction: first.evidence, evidence: null, oldestDelta: 9, contradictionsAsked: 0 });
    second.isDown = true;
    start(trust);
    await until(() => first.contradictionsAsked > 0 && first.evidence);
  });
}

test("a thief's handover beside the true next header halts nobody", async (t) => {
  const { ledger, first, start } = await setUp(t);
  start(stealTheKey(ledger));
  await until(() => cosigned(first, 2n));
  const thief = new ModelLedger(2, 60);
  thief.publish([[1, 77]], Identity.fromSeed(new Uint8Array(32).fill(0x44)));
  const pair = [thief.batches[1], ledger.batches[2]].map((batch) => batch?.published.subarray(0, 361) as Uint8Array);
  Object.assign(first, { contradiction: encodeEvidence("broken link", pair), contradictionsAsked: 0 });
  await until(() => first.evidence ?? first.contradictionsAsked >= 3);
  assert.equal(first.evidence, null);
});
