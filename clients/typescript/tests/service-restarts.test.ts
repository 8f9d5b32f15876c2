// What the auditor's folder keeps through a restart.
import assert from "node:assert/strict";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Identity, runAuditor } from "../src/auditor/index.js";
import { Store } from "../src/auditor/store.js";
import { encodeStretch } from "../src/auditor/stretch.js";
import { concat } from "../src/verifier/bytes.js";
import { CA_PEM, MockRelay } from "./mock-relay.js";
import { ModelLedger, TRUST } from "./model-ledger.js";
import { cosigned, setUp, until } from "./service-fixture.js";

for (const [name, kept, oldestDelta, since] of [
  ["no kept batch", [0, 1, 2, 3, 4], 1, 0n],
  ["only the batches that are gone", [0, 2, 3, 4], 3, 2n],
  ["to the ledger's pieces if the store ends before a gap", [0], 3, 4n],
] as const) {
  test(`a restart waits for a silent store, and then skips ${name}`, async (t) => {
    const { ledger, first, second, start, stop } = await setUp(t);
    start();
    await until(() => cosigned(first, 0n));
    await stop();
    const pieces = [ledger.pieces()];
    for (const amount of [2, 3, 4, 5]) {
      ledger.publish([[1, amount]]);
      pieces.push(ledger.pieces());
    }
    for (const relay of [first, second]) Object.assign(relay, { oldestDelta, pieces: pieces[4], stored: new Map() });
    start();
    await until(() => second.piecesRefused >= 2 || cosigned(first, 4n));
    assert.equal(cosigned(first, 4n), undefined);
    Object.assign(second, { stored: new Map(kept.map((batch) => [batch, pieces[batch]])) });
    await until(() => cosigned(first, 4n));
    assert.equal(cosigned(first, 4n)?.since, since);
  });
}

test("starts again from pieces when its next batch is no longer kept", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  start();
  await until(() => first.state === "ready");
  for (const amount of [2, 3, 4]) ledger.publish([[1, amount]]);
  for (const relay of [first, second])
    Object.assign(relay, { oldestDelta: 4, pieces: ledger.pieces() }).dropConnections();
  await until(() => cosigned(first, 3n));
  assert.equal(cosigned(first, 3n)?.since, 3n);
});

test("after a restart, signs again what a relay lacks, but nothing that it did not replay", async (t) => {
  const { ledger, first, second, logged, start, stop } = await setUp(t);
  for (const amount of [2, 3, 4]) ledger.publish([[1, amount]]);
  start();
  await until(() => cosigned(first, 3n) && cosigned(second, 3n));
  await stop();
  const before = first.cosignatures;

  for (const amount of [5, 6, 7]) ledger.publish([[1, amount]]);
  const forked = new ModelLedger(2, 60);
  for (const amount of [8, 9]) forked.publish([[1, amount]]);
  forked.batches.push(...ledger.batches.slice(3));
  second.ledger = forked;
  for (const relay of [first, second]) Object.assign(relay, { pieces: ledger.pieces(), cosignatures: [] });
  start();
  await until(() => cosigned(first, 0n) && logged.some((line) => line.includes("another batch 2")));

  const batches = (relay: MockRelay) => new Set(relay.cosignatures.map(({ batch }) => batch));
  assert.deepEqual(batches(first), new Set([0n, 1n, 2n, 3n, 6n]));
  assert.deepEqual(batches(second), new Set([3n, 6n]));
  for (const old of before) assert.deepEqual(cosigned(first, old.batch), old);
});

test("a restart that skips nothing keeps its since", async (t) => {
  const { ledger, first, second, start, stop } = await setUp(t);
  for (const amount of [2, 3]) ledger.publish([[1, amount]]);
  start();
  await until(() => cosigned(first, 2n));
  await stop();
  for (const relay of [first, second]) relay.pieces = ledger.pieces();
  ledger.publish([[1, 4]]);
  start();
  await until(() => cosigned(first, 3n));
  assert.equal(cosigned(first, 3n)?.since, 0n);
});

test("refuses a folder that another key has audited in", async (t) => {
  const { ledger, first, dataFolder, start, stop } = await setUp(t);
  start();
  await until(() => cosigned(first, 0n));
  await stop();
  // Earlier releases name no owner.
  rmSync(join(dataFolder, "owner"), { force: true });
  ledger.publish([[1, 2]]);
  start();
  await until(() => cosigned(first, 1n));
  await stop();
  const other = Identity.fromSeed(new Uint8Array(32).fill(2));
  const options = { relays: ["localhost:1"], caPem: CA_PEM, trust: TRUST, identity: other, dataFolder };
  const running = runAuditor({ ...options, form: "blind", log: () => undefined }, AbortSignal.abort());
  await assert.rejects(running, /another key/);
});

test("the header file is refused if it is damaged anywhere, and is read in its first version", async (t) => {
  const { first, dataFolder, start, stop } = await setUp(t);
  start();
  await until(() => cosigned(first, 0n));
  await stop();
  const path = join(dataFolder, "header.bin");
  const [whole, { header, stretches }] = [readFileSync(path), new Store(dataFolder)];
  assert.ok(header);
  for (const [at, byte] of whole.entries()) {
    for (const damaged of [Buffer.from(whole).fill(byte ^ 64, at, at + 1), whole.subarray(0, at)]) {
      writeFileSync(path, damaged);
      assert.throws(() => new Store(dataFolder), /cannot read/);
    }
  }
  for (const kept of [[], stretches]) {
    writeFileSync(path, concat([header.bytes, ...kept.map(encodeStretch)]));
    const store = new Store(dataFolder);
    assert.deepEqual([store.header, store.stretches], [header, kept]);
  }
});
