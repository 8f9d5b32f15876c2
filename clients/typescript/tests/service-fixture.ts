// An auditor that follows a model ledger through two mock relays.
import assert from "node:assert/strict";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeEvidence } from "../src/auditor/evidence.js";
import { Identity, judgeEvidence, Keyring, runAuditor, type AuditorOptions } from "../src/auditor/index.js";
import type { Form } from "../src/verifier/trust.js";
import { CA_PEM, MockRelay } from "./mock-relay.js";
import { ModelLedger, TRUST } from "./model-ledger.js";

export const identity = Identity.fromSeed(new Uint8Array(32).fill(1));

export async function until(condition: () => unknown): Promise<void> {
  for (const deadline = Date.now() + 30_000; !condition();) {
    assert.ok(Date.now() < deadline, `timed out waiting for ${condition.toString()}`);
    await sleep(10);
  }
}

export function cosigned(relay: MockRelay, batch: bigint) {
  return relay.cosignatures.find((cosignature) => cosignature.batch === batch);
}

export function verdictAt(relay: MockRelay) {
  return judgeEvidence(Keyring.of(TRUST), relay.evidence ?? new Uint8Array());
}

export async function setUp(t: TestContext, form: Form = "blind", threads = 1) {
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

export function forkAt(batch: number): Uint8Array {
  const sides = [100, 200].map((amount) => {
    const side = new ModelLedger(2, 60);
    for (let step = 0; step < batch; step++) side.publish([[1, amount + step]]);
    return side.batches[batch]?.published.subarray(0, 361) as Uint8Array;
  });
  return encodeEvidence("fork", sides);
}
