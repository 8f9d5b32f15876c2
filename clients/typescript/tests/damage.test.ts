import assert from "node:assert/strict";
import { test } from "node:test";
import { assetsOf } from "../src/auditor/assets.js";
import { Auditor, OwnDamage } from "../src/auditor/auditor.js";
import { Keyring } from "../src/auditor/index.js";
import { loadPiece } from "../src/auditor/piece.js";
import { readPublished } from "../src/auditor/published.js";
import { Shard } from "../src/auditor/shard.js";
import { decode } from "../src/verifier/reader.js";
import { ASSET_LIST, ModelLedger, TRUST } from "./model-ledger.js";

for (const [part, damage] of Object.entries({
  tree: { tree: null },
  count: { count: 1n },
  totals: { totals: new Map() },
})) {
  test(`damage to an auditor's own ${part} is not blamed on the ledger`, async () => {
    const ledger = new ModelLedger(0, 20);
    const bytes = ledger.pieces().open[0] as Uint8Array;
    ledger.publish([
      [1, 2],
      [2, 0],
    ]);
    const [genesis, published] = ledger.batches.map((batch) => decode(batch.published, readPublished));
    assert.ok(genesis && published);
    const piece = loadPiece(genesis, 0, bytes, assetsOf(ASSET_LIST, genesis.header));
    Object.assign(piece.state, damage);
    const auditor = new Auditor(Keyring.of(TRUST), "open", new Shard(new Map([[0, piece]])), [genesis]);
    await assert.rejects(
      auditor.accept({ published, assets: ASSET_LIST, slices: ledger.batches[1]?.slices.open ?? [] }),
      OwnDamage,
    );
    assert.equal(auditor.header.batch, 0n);
  });
}
