import { assetsOf } from "../src/auditor/assets.js";
import { Auditor } from "../src/auditor/auditor.js";
import { Keyring } from "../src/auditor/index.js";
import { loadPiece } from "../src/auditor/piece.js";
import { readPublished } from "../src/auditor/published.js";
import { decode } from "../src/verifier/reader.js";
import { ASSET_LIST, ModelLedger, TRUST } from "../tests/model-ledger.js";

const ENTRIES = 1_000_000;
const SIZES = [...Array<number>(5).fill(50_000), ...Array<number>(31).fill(2_000)];

/** In a function, so that the model's own tree is garbage by the time the clock starts. */
function makeChain() {
  const ledger = new ModelLedger(6, ENTRIES);
  const pieces = ledger.pieces();
  for (const [batch, size] of SIZES.entries()) {
    ledger.publish(Array.from({ length: size }, (_, index) => [(batch * 37_003 + index) % ENTRIES, batch + 2]));
  }
  return { pieces, batches: ledger.batches };
}

const { pieces, batches } = makeChain();
for (const form of ["blind", "open"] as const) {
  const began = performance.now();
  const genesis = decode(batches[0]?.published ?? new Uint8Array(), readPublished);
  const names = form === "open" ? assetsOf(ASSET_LIST, genesis.header) : null;
  const auditor = new Auditor(
    Keyring.of(TRUST),
    form,
    pieces[form].map((bytes, slice) => loadPiece(genesis, slice, bytes, names)),
  );
  console.log(`${form}: loaded ${ENTRIES} entries in ${(performance.now() - began).toFixed(0)} ms`);

  const times = batches.slice(1).map(({ published, slices }) => {
    const start = performance.now();
    auditor.accept({ published: decode(published, readPublished), assets: names && ASSET_LIST, slices: slices[form] });
    return Math.round(performance.now() - start);
  });
  for (const size of new Set(SIZES)) {
    const sorted = times.filter((_, batch) => SIZES[batch] === size).sort((a, b) => a - b);
    console.log(
      `${form}: ${size} changes: median ${sorted[sorted.length >> 1] ?? 0} ms, slowest ${Math.max(...sorted)} ms`,
    );
  }
}
