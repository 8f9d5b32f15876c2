import { assetsOf } from "../src/auditor/assets.js";
import { Auditor } from "../src/auditor/auditor.js";
import { Keyring } from "../src/auditor/index.js";
import { readPublished } from "../src/auditor/published.js";
import { treesOn } from "../src/auditor/threads.js";
import { decode } from "../src/verifier/reader.js";
import { ASSET_LIST, ModelLedger, TRUST } from "../tests/model-ledger.js";

const ENTRIES = 1_000_000;
const THREADS = Number(process.argv[2] ?? 4);
const SIZES = [...Array<number>(15).fill(50_000), ...Array<number>(31).fill(2_000)];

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
  const trees = treesOn(THREADS);
  for (const [slice, bytes] of pieces[form].entries()) await trees.load(genesis, slice, bytes, names);
  const auditor = new Auditor(
    Keyring.of(TRUST),
    form,
    trees,
    pieces[form].map(() => genesis),
  );
  console.log(`${form}: loaded ${ENTRIES} entries in ${(performance.now() - began).toFixed(0)} ms`);

  const times: number[] = [];
  for (const { published, slices } of batches.slice(1)) {
    const start = performance.now();
    await auditor.accept({
      published: decode(published, readPublished),
      assets: names && ASSET_LIST,
      slices: slices[form],
    });
    times.push(Math.round(performance.now() - start));
  }
  await trees.close();
  for (const size of new Set(SIZES)) {
    const sorted = times.filter((_, batch) => SIZES[batch] === size).sort((a, b) => a - b);
    console.log(
      `${form}: ${size} changes: median ${sorted[sorted.length >> 1] ?? 0} ms, slowest ${Math.max(...sorted)} ms`,
    );
  }
}
