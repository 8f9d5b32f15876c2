// What halts the auditor.
import assert from "node:assert/strict";
import { existsSync, rmSync, symlinkSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ModelLedger } from "./model-ledger.js";
import { cosigned, forkAt, setUp, until, verdictAt } from "./service-fixture.js";

for (const fault of ["fork", "broken link"]) {
  test(`after a restart, another history than the saved header's is a ${fault}`, async (t) => {
    const { ledger, first, second, start, stop } = await setUp(t);
    ledger.publish([[1, 2]]);
    start();
    await until(() => cosigned(first, 1n));
    await stop();

    const other = new ModelLedger(2, 60);
    for (const amount of [3, 4, 5]) other.publish([[1, amount]]);
    for (const relay of [first, second])
      Object.assign(relay, { ledger: other }, fault === "fork" ? {} : { pieces: other.pieces() });
    start();
    await until(() => first.evidence);
    assert.deepEqual(verdictAt(first), { fault });
    assert.ok(first.cosignatures.every(({ batch }) => batch <= 1n));
  });
}

test("halts when a relay that it does not follow shows a fork", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  ledger.publish([[1, 2]]);
  second.ledger = new ModelLedger(2, 60);
  second.ledger.publish([[1, 3]]);
  start();
  await until(() => first.evidence);
  assert.deepEqual(verdictAt(first), { fault: "fork" });
});

// Steps 1 to 4 once ran only when a batch was whole, so a ledger could hide a broken link by sending no slices.
test("halts on a broken link without waiting for the batch's slices", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  ledger.publish([[1, 2]]);
  start();
  await until(() => cosigned(first, 1n));
  const other = new ModelLedger(2, 60);
  for (const amount of [3, 4]) other.publish([[1, amount]]);
  for (const relay of [first, second]) relay.withholdsSlices = true;
  ledger.batches.push(...other.batches.slice(2));
  await until(() => first.evidence);
  assert.deepEqual(verdictAt(first), { fault: "broken link" });
});

// A 410 for the headers was once only logged, so relays could move an auditor to another history by sending it.
test("cosigns nothing from pieces that it cannot link to its saved header", async (t) => {
  const { ledger, first, second, start, stop } = await setUp(t);
  ledger.publish([[1, 2]]);
  start();
  await until(() => cosigned(first, 1n));
  await stop();

  const other = new ModelLedger(2, 60);
  for (const amount of [3, 4, 5]) other.publish([[1, amount]]);
  for (const relay of [first, second])
    Object.assign(relay, { ledger: other, pieces: other.pieces(), keepsHeaders: false });
  start();
  await until(() => first.headersRefused >= 3 || cosigned(first, 3n));
  assert.equal(cosigned(first, 3n), undefined);
  first.keepsHeaders = true;
  await until(() => first.evidence);
  assert.deepEqual(verdictAt(first), { fault: "broken link" });
});

for (const isRestarted of [false, true]) {
  test(`a fork that is still short halts it${isRestarted ? " after a restart" : ""}`, async (t) => {
    const { ledger, first, second, start, stop } = await setUp(t);
    for (const amount of [2, 3, 4]) ledger.publish([[1, amount]]);
    start();
    await until(() => cosigned(first, 3n));
    if (isRestarted) await stop();
    const other = new ModelLedger(2, 60);
    other.publish([[1, 9]]);
    for (const relay of [first, second]) relay.ledger = other;
    if (isRestarted) start();
    await until(() => first.evidence);
    assert.deepEqual(verdictAt(first), { fault: "fork" });
  });
}

test("after a restart a longer fork halts it, though its pieces are out of reach", async (t) => {
  const { ledger, first, second, start, stop } = await setUp(t);
  ledger.publish([[1, 2]]);
  start();
  await until(() => cosigned(first, 1n));
  await stop();
  const other = new ModelLedger(2, 60);
  for (const amount of [7, 8, 9]) other.publish([[1, amount]]);
  for (const relay of [first, second]) {
    relay.ledger = other;
    relay.pieces = other.pieces();
    relay.stored = new Map();
  }
  start();
  await until(() => first.evidence);
  assert.deepEqual(verdictAt(first), { fault: "fork" });
});

test("a full disk does not hide a halt", async (t) => {
  const { ledger, first, dataFolder, start } = await setUp(t);
  const evidence = join(dataFolder, "evidence.bin");
  symlinkSync("/dev/full", `${evidence}.new`);
  ledger.publish([[2, 0]]);
  ledger.publish([[2, 0]]);
  start();
  await until(() => first.evidence && first.state === "halted");
  assert.ok(!existsSync(evidence));
  rmSync(`${evidence}.new`);
  await until(() => existsSync(evidence));
});

test("halts on a relay's evidence only if it holds and is due", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  first.contradiction = forkAt(1).fill(0, -8);
  second.contradiction = forkAt(2);
  start();
  await until(() => first.contradictionsAsked >= 2 && second.contradictionsAsked >= 2);
  second.contradiction = null;
  ledger.publish([[1, 2]]);
  await until(() => cosigned(first, 1n));
  second.contradiction = forkAt(2);
  await until(() => first.evidence && first.state === "halted");
  assert.deepEqual(first.evidence, Buffer.from(second.contradiction));
});

test("asks for evidence while batches keep coming", async (t) => {
  const { ledger, first, start } = await setUp(t);
  start();
  await until(() => cosigned(first, 0n));
  first.contradiction = forkAt(1);
  for (let amount = 2; amount < 60 && !first.evidence; amount++) {
    ledger.publish([[1, amount]]);
    await sleep(500);
  }
  assert.ok(first.evidence);
});
