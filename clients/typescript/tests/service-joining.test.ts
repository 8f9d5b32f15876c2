// Where the auditor starts, and which batches it owes.
import assert from "node:assert/strict";
import { readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Store } from "../src/auditor/store.js";
import { verifySignature } from "../src/verifier/index.js";
import { ModelLedger, TRUST } from "./model-ledger.js";
import { cosigned, identity, setUp, until, verdictAt } from "./service-fixture.js";

test("a new folder is unconfirmed until it is level with the ledger", async (t) => {
  const { ledger, first, start, stop } = await setUp(t);
  const isUnconfirmedAt = async (batch: number) => {
    ledger.publish([[1, 1000 + batch]]);
    await until(() => first.report.batch === batch);
    return first.report.is_unconfirmed;
  };
  const restartWith = async (newest: number | null) => {
    await stop();
    first.newest = newest;
    start();
  };
  start();
  assert.equal(await isUnconfirmedAt(1), true);
  await restartWith(3);
  assert.equal(await isUnconfirmedAt(2), true);
  await isUnconfirmedAt(3);
  await until(() => first.report.is_unconfirmed === false);
  await restartWith(null);
  assert.equal(await isUnconfirmedAt(4), false);
});

for (const [form, threads] of [
  ["open", 1],
  ["blind", 1],
  ["open", 3],
  ["blind", 3],
] as const) {
  test(`${form}, on ${threads}: joins from pieces at different batches, one a bad download, and fails over`, async (t) => {
    const { ledger, first, second, dataFolder, start } = await setUp(t, form, threads);
    ledger.publish([
      [1, 5],
      [2, 0],
      [3, 9],
      [4, 9],
      [100, 7],
    ]);
    ledger.publish([
      [1, 6],
      [5, 0],
    ]);
    first.pieces[form][1] = Uint8Array.of(1, 2, 3);
    second.pieces[form][1] = ledger.pieces()[form][1] as Uint8Array;
    start();
    await until(() => cosigned(first, 2n) && first.state === "ready");
    first.close();
    ledger.publish([[1, 7]]);
    await until(() => cosigned(second, 3n));

    assert.deepEqual(new Set(second.cosignatures.map(({ batch }) => batch)), new Set([2n, 3n]));
    for (const { since, open, key, message, signature } of second.cosignatures) {
      assert.deepEqual([since, open, verifySignature(key, message, signature)], [2n, form === "open", true]);
    }
    assert.equal(new Store(dataFolder).header?.batch, 3n);
  });

  test(`${form}, on ${threads}: halts with evidence, and stays halted after a restart`, async (t) => {
    const { ledger, first, second, start, stop } = await setUp(t, form, threads);
    ledger.publish([
      [1, 1],
      [2, 0],
    ]);
    start();
    await until(() => first.evidence && second.evidence);
    assert.deepEqual(verdictAt(first), { fault: "bad slice", rule: "no-op" });
    await stop();

    const honest = new ModelLedger(2, 60);
    honest.publish([[1, 2]]);
    Object.assign(first, { ledger: honest, evidence: null, state: null });
    start();
    await until(() => first.evidence && first.state === "halted");
    await sleep(300);
    assert.equal(cosigned(first, 1n), undefined);
  });
}

test("cosigns nothing before the first batch that the trust file gives its key", async (t) => {
  const { ledger, first, start } = await setUp(t);
  for (const balance of [5, 6, 7]) ledger.publish([[1, balance]]);
  const own = { name: "new", key: identity.publicKey, lastBatch: null, groups: ["from-batch-3"] };
  start({ ...TRUST, auditors: [{ ...own, form: "blind" }] });
  await until(() => cosigned(first, 3n));
  // The relay now asks for every batch again.
  first.cosignatures.length = 0;
  await until(() => cosigned(first, 3n));
  assert.deepEqual(new Set(first.cosignatures.map(({ batch }) => batch)), new Set([3n]));
});

/** Has it join at batch 6, and gives a way to owe the batches from 2 on, under a demand for so many cosigners. */
async function joinAtBatch6(t: TestContext, balanceAt: (batch: number) => number) {
  const site = await setUp(t);
  const { ledger, first, second } = site;
  const stored = new Map([[0, ledger.pieces()]]);
  for (let batch = 1; batch <= 6; batch++) {
    ledger.publish([[1, balanceAt(batch)]]);
    stored.set(batch, ledger.pieces());
  }
  for (const relay of [first, second]) Object.assign(relay, { stored, pieces: ledger.pieces() });
  let trust = TRUST;
  site.start(() => trust);
  await until(() => cosigned(first, 6n) && cosigned(second, 6n));
  const owe = (atLeast: bigint) => {
    const own = { name: "own", key: identity.publicKey, lastBatch: null, groups: ["needed-from-batch-2"] };
    trust = { ...TRUST, require: [{ atLeast, open: false, group: null }], auditors: [{ ...own, form: "blind" }] };
  };
  return { ...site, stored, owe };
}

test("goes back to batches that it comes to owe, if they lack receipts", async (t) => {
  const { ledger, first, second, stored, owe } = await joinAtBatch6(t, (batch) => 100 + batch);
  first.stored = second.stored = new Map();
  owe(0n);
  await sleep(1_500);
  assert.equal(first.piecesRefused + second.piecesRefused, 0);
  owe(1n);
  await until(() => first.piecesRefused + second.piecesRefused);
  ledger.publish([[1, 7]]);
  await until(() => cosigned(first, 7n));
  first.stored = second.stored = stored;
  await until(() => cosigned(first, 2n));
  assert.deepEqual(new Set(first.cosignatures.map(({ batch }) => batch)), new Set([2n, 3n, 4n, 5n, 6n, 7n]));
  assert.equal(cosigned(first, 5n)?.since, 2n);
});

test("halts on a wrong batch that it goes back to", async (t) => {
  const { first, owe } = await joinAtBatch6(t, (batch) => (batch === 4 ? 103 : 100 + batch));
  owe(1n);
  await until(() => first.evidence);
  assert.deepEqual(verdictAt(first), { fault: "bad slice", rule: "no-op" });
  assert.deepEqual(new Set(first.cosignatures.map(({ batch }) => batch)), new Set([6n]));
});

for (const [group, joinsAt] of [
  ["from-batch-2", 2n],
  ["founders", 0n],
] as const)
  test(`a late auditor in ${group} awaits its trust file, and once emptied goes on where it left off`, async (t) => {
    const { ledger, first, second, dataFolder, logged, start, stop } = await setUp(t);
    const listing = (key: Uint8Array) => ({
      ...TRUST,
      require: [{ atLeast: 1n, open: false, group: null }],
      auditors: [{ name: "new", key, lastBatch: null, groups: [group], form: "blind" as const }],
    });
    const stored = (first.stored = second.stored = new Map([[0, ledger.pieces()]]));
    for (const [since, head] of [
      [joinsAt, 110n],
      [111n, 220n],
    ] as const) {
      while (stored.size <= head) {
        ledger.publish([[1, 100 + stored.size]]);
        stored.set(stored.size, ledger.pieces());
      }
      first.pieces = second.pieces = ledger.pieces();
      let trust = listing(new Uint8Array(32));
      logged.length = 0;
      start(() => trust);
      await until(() => logged.length > 0);
      trust = listing(identity.publicKey);
      await until(() => cosigned(first, head));
      for (let batch: bigint = since; batch < head; batch++) await until(() => cosigned(first, batch));
      assert.equal(cosigned(first, head)?.since, since);
      await stop();
      for (const name of readdirSync(dataFolder)) rmSync(join(dataFolder, name), { recursive: true });
    }
  });
