import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { Identity } from "../src/auditor/identity.js";
import { Relay } from "../src/auditor/relay.js";
import { RelayKeys } from "../src/auditor/roster.js";
import { Store } from "../src/auditor/store.js";
import { CA_PEM, MockRelay } from "./mock-relay.js";
import { ModelLedger } from "./model-ledger.js";

// So does a real relay while a large piece is loaded, when no event can be noticed.
test("a call goes through although the relay has closed the kept connection", async (t) => {
  const [server, folder] = [new MockRelay(new ModelLedger(2, 60)), mkdtempSync(join(tmpdir(), "rootbook-"))];
  const keys = new RelayKeys(() => CA_PEM, new Store(folder), assert.ifError);
  const relay = new Relay(await server.listen(), () => CA_PEM, keys, Identity.fromSeed(new Uint8Array(32).fill(1)));
  t.after(() => {
    relay.close();
    server.close();
    rmSync(folder, { recursive: true });
  });
  const head = await relay.get("/v1/head", t.signal);
  await nextTurn();
  server.dropConnections();
  assert.deepEqual(await relay.get("/v1/head", t.signal), head);
});
