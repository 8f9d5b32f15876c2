// The auditor among relays that fail, lag or lack its cosignatures.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Identity } from "../src/auditor/index.js";
import { Store } from "../src/auditor/store.js";
import { CA_PEM } from "./mock-relay.js";
import { ModelLedger, TRUST } from "./model-ledger.js";
import { cosigned, setUp, until } from "./service-fixture.js";

for (const [fault, setting] of Object.entries({
  "damages slices": { damagesSlices: true },
  "is cut off": { cutOffAt: 0 },
})) {
  test(`leaves a relay that ${fault}, without halting`, async (t) => {
    const { ledger, first, second, start } = await setUp(t);
    Object.assign(first, setting);
    ledger.publish([[1, 2]]);
    start();
    await until(() => cosigned(second, 1n));
    assert.equal(second.evidence, null);
  });
}

test("posts cosignatures again to a relay that it lost touch with", async (t) => {
  const { ledger, first, start } = await setUp(t);
  ledger.publish([[1, 2]]);
  start();
  await until(() => cosigned(first, 1n));
  first.cosignatures = [];
  first.dropConnections();
  await until(() => cosigned(first, 1n));
  assert.ok(cosigned(first, 0n));
});

// A 413 was once taken for a lost connection, so the same oversized body was sent for ever.
test("posts cosignatures singly to a relay that finds them too large together", async (t) => {
  const { ledger, first, start } = await setUp(t);
  ledger.publish([[1, 2]]);
  start();
  await until(() => cosigned(first, 1n));
  Object.assign(first, { cosignatures: [], mostCosignaturesAtOnce: 1 }).dropConnections();
  await until(() => cosigned(first, 0n) && cosigned(first, 1n));
});

// Only the last 100 were once kept, sent or not, so a batch that was pinned in a backlog had no receipts.
test("delivers every cosignature that it makes during one post", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  let answer = (): void => undefined;
  first.tellsGaps = false;
  first.answering = new Promise<void>((resolve) => (answer = resolve));
  for (let amount = 2; amount < 122; amount++) ledger.publish([[1, amount]]);
  start();
  await until(() => cosigned(second, 120n));
  answer();
  await until(() => cosigned(first, 120n));
  assert.equal(new Set(first.cosignatures.map(({ batch }) => batch)).size, 121);
});

test("on a slow disk a backlog shares its saves, and no cosignature leaves before its own", async (t) => {
  const { ledger, first, dataFolder, start } = await setUp(t);
  const save = Reflect.get(Store.prototype, "save");
  const saves = t.mock.method(Store.prototype, "save", function (this: Store, ...given: Parameters<Store["save"]>) {
    assert.ok(first.cosignatures.every(({ batch }) => batch <= (this.header?.batch ?? -1n)));
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
    save.apply(this, given);
  });
  for (let amount = 2; amount < 32; amount++) ledger.publish([[1, amount]]);
  start();
  await until(() => new Set(first.cosignatures.map(({ batch }) => batch)).size === 31);
  const kept = new Store(dataFolder).headers.map(({ batch }) => batch);
  assert.deepEqual(kept.slice(-3), [28n, 29n, 30n]);
  assert.ok(saves.mock.callCount() < 31);
});

// An open stream once kept it `ready`, with nothing in its log, while every post failed.
test("says once why it cannot post", async (t) => {
  const { ledger, first, logged, start } = await setUp(t);
  start();
  await until(() => cosigned(first, 0n) && first.state === "ready");
  first.refusesPosts = true;
  ledger.publish([[1, 2]]);
  const refusals = (call: string) => logged.filter((line) => line.endsWith(`/v1/${call}: 403 not enrolled`));
  await until(() => refusals("cosignatures").length > 0 && first.postsRefused > 4);
  assert.equal(refusals("cosignatures").length, 1);
  assert.equal(refusals("reports").length, 1);
  first.refusesPosts = false;
  await until(() => cosigned(first, 1n));
});

test("takes up a new authority while it runs", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  let caPem = CA_PEM;
  start(TRUST, () => caPem);
  await until(() => cosigned(first, 0n));
  for (const relay of [first, second]) caPem = relay.changeAuthority();
  ledger.publish([[1, 2]]);
  await until(() => cosigned(first, 1n));
});

test("waits for a silent relay before it skips batches", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  Object.assign(first, { oldestDelta: 4 });
  second.isDown = true;
  start();
  await until(() => cosigned(first, 0n));
  for (const amount of [2, 3, 4]) ledger.publish([[1, amount]]);
  first.pieces = ledger.pieces();
  const refused = first.streamsRefused;
  await until(() => first.streamsRefused >= refused + 2 || cosigned(first, 3n));
  second.isDown = false;
  await until(() => cosigned(first, 3n));
  assert.equal(cosigned(first, 3n)?.since, 0n);
});

test("does not wait for a dead relay for ever", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  first.oldestDelta = 4;
  second.isDown = true;
  start();
  await until(() => cosigned(first, 0n) && first.streamsRefused >= 2);
  for (const amount of [2, 3, 4]) ledger.publish([[1, amount]]);
  first.pieces = ledger.pieces();
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 300_000);
  await until(() => cosigned(first, 3n));
  assert.equal(cosigned(first, 3n)?.since, 3n);
});

test("leaves a relay that is slow but never silent", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  first.isSlow = true;
  for (let amount = 2; amount < 22; amount++) ledger.publish([[1, amount]]);
  start();
  await until(() => cosigned(second, 20n));
});

test("joins from its second relay while the first is cut off from before a change of key", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  ledger.publish([[1, 2]], Identity.fromSeed(new Uint8Array(32).fill(0x44)));
  ledger.publish([[1, 3]]);
  first.ledger = new ModelLedger(2, 60);
  first.pieces.blind.fill(Uint8Array.of());
  second.pieces = ledger.pieces();
  start();
  await until(() => cosigned(second, 2n));
});
