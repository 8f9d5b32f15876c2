import assert from "node:assert/strict";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeEvidence } from "../src/auditor/evidence.js";
import { Identity, judgeEvidence, Keyring, runAuditor, type AuditorOptions } from "../src/auditor/index.js";
import { Store } from "../src/auditor/store.js";
import { encodeStretch } from "../src/auditor/stretch.js";
import { concat } from "../src/verifier/bytes.js";
import { verifySignature } from "../src/verifier/index.js";
import type { Form } from "../src/verifier/trust.js";
import { CA_PEM, MockRelay } from "./mock-relay.js";
import { ModelLedger, TRUST, trustUpTo } from "./model-ledger.js";

const identity = Identity.fromSeed(new Uint8Array(32).fill(1));

async function until(condition: () => unknown): Promise<void> {
  for (const deadline = Date.now() + 30_000; !condition();) {
    assert.ok(Date.now() < deadline, `timed out waiting for ${condition.toString()}`);
    await sleep(10);
  }
}

function cosigned(relay: MockRelay, batch: bigint) {
  return relay.cosignatures.find((cosignature) => cosignature.batch === batch);
}

function verdictAt(relay: MockRelay) {
  return judgeEvidence(Keyring.of(TRUST), relay.evidence ?? new Uint8Array());
}

async function setUp(t: TestContext, form: Form = "blind", threads = 1) {
  const ledger = new ModelLedger(2, 60);
  const [first, second] = [new MockRelay(ledger), new MockRelay(ledger)];
  const relays = [await first.listen(), await second.listen()];
  // In memory, or a deadline for many batches would time a busy disk's syncs.
  const dataFolder = mkdtempSync(join(existsSync("/dev/shm") ? "/dev/shm" : tmpdir(), "rootbook-"));
  let controller = new AbortController();
  let running = Promise.resolve();
  const logged: string[] = [];
  const start = (trust: AuditorOptions["trust"] = TRUST, caPem: AuditorOptions["caPem"] = CA_PEM) => {
    controller = new AbortController();
    const options = {
      relays,
      caPem,
      trust,
      identity,
      form,
      dataFolder,
      threads,
      log: (line: string) => logged.push(line),
    };
    running = runAuditor(options, controller.signal);
  };
  const stop = () => {
    controller.abort();
    return running;
  };
  t.after(async () => {
    first.close();
    second.close();
    await stop();
    rmSync(dataFolder, { recursive: true });
  });
  return { ledger, first, second, dataFolder, logged, start, stop };
}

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

test("takes up a new authority while it runs", async (t) => {
  const { ledger, first, second, start } = await setUp(t);
  let caPem = CA_PEM;
  start(TRUST, () => caPem);
  await until(() => cosigned(first, 0n));
  for (const relay of [first, second]) caPem = relay.changeAuthority();
  ledger.publish([[1, 2]]);
  await until(() => cosigned(first, 1n));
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

function forkAt(batch: number): Uint8Array {
  const sides = [100, 200].map((amount) => {
    const side = new ModelLedger(2, 60);
    for (let step = 0; step < batch; step++) side.publish([[1, amount + step]]);
    return side.batches[batch]?.published.subarray(0, 361) as Uint8Array;
  });
  return encodeEvidence("fork", sides);
}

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
