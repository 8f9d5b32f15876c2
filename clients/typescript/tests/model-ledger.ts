import { encodeAssets } from "../src/auditor/assets.js";
import { digest, fromBinary, toBinary, ZERO_DIGEST } from "../src/auditor/digest.js";
import { Identity } from "../src/auditor/identity.js";
import { encodeBlindSlice, openChanges, type OpenChange } from "../src/auditor/slice.js";
import { adjustTotals, commitTotals, type Totals } from "../src/auditor/totals.js";
import { find, hashOf, update, type Tree } from "../src/auditor/tree.js";
import { concat, preamble, toHex, uint, ZEROS } from "../src/verifier/bytes.js";
import { innerHash } from "../src/verifier/commitment.js";
import { run } from "../src/verifier/noble.js";
import { keyIdOf } from "../src/verifier/signature.js";
import { parseTrust, type Form } from "../src/verifier/trust.js";

const ASSETS = ["BTC", "ETH", "USDT"];
const LEDGER_ID = new Uint8Array(32).fill(0x11);
const KEY = Identity.fromSeed(new Uint8Array(32).fill(0x22));

export const ASSET_LIST = encodeAssets(ASSETS);
export const TRUST = trustUpTo(null);

/** A trust file that retires the first key after `lastBatch`. */
export function trustUpTo(lastBatch: number | null) {
  return parseTrust({
    version: 1,
    ledger: toHex(LEDGER_ID),
    ledger_keys: [{ key: toHex(KEY.publicKey), last_batch: lastBatch }],
    auditors: [],
    require: [],
  });
}

export type Slices = Record<Form, Uint8Array[]>;

interface ModelSlice {
  tree: Tree;
  count: number;
  totals: Totals;
}

function hash(bytes: Uint8Array): Uint8Array {
  return fromBinary(digest(bytes));
}

function toChanges(amounts: [entry: number, amount: number][]): OpenChange[] {
  const records = Buffer.alloc(amounts.length * 50);
  for (const [index, [entry, amount]] of amounts.entries()) {
    records.write(digest(Buffer.from(String(entry))), index * 50, "latin1");
    records.writeUInt16BE(entry % ASSETS.length, index * 50 + 32);
    records.writeUInt32BE(amount, index * 50 + 46);
  }
  return openChanges(records, ASSETS).sort((a, b) => (a.path < b.path ? -1 : 1));
}

function entriesOf(tree: Tree): OpenChange[] {
  if (tree?.kind === "inner") return [...entriesOf(tree.left), ...entriesOf(tree.right)];
  return tree?.kind === "leaf" ? [{ path: tree.path, leaf: tree, record: tree.record ?? "" }] : [];
}

function rootOf(hashes: Uint8Array[]): Uint8Array {
  const half = hashes.length / 2;
  return half < 1
    ? (hashes[0] as Uint8Array)
    : run(innerHash(rootOf(hashes.slice(0, half)), rootOf(hashes.slice(half))));
}

/** Publishes whatever it is told to, no-ops included. Every slice must keep at least one entry. */
export class ModelLedger {
  readonly batches: { published: Uint8Array; slices: Slices }[] = [];
  private readonly slices: ModelSlice[];
  readonly handovers: Uint8Array[] = [];
  private previous = { hash: ZEROS, root: ZEROS };
  private key = KEY;

  constructor(
    private readonly sliceBits: number,
    entries: number,
  ) {
    this.slices = Array.from({ length: 1 << sliceBits }, () => ({ tree: null, count: 0, totals: new Map() }));
    this.publish(Array.from({ length: entries }, (_, entry) => [entry, 1]));
  }

  pieces(): Slices {
    return this.encode(
      this.batches.length - 1,
      this.slices.map(({ tree }) => entriesOf(tree)),
    );
  }

  publish(amounts: [entry: number, amount: number][], nextKey = this.key): void {
    const batch = this.batches.length;
    const bySlice = this.slices.map((): OpenChange[] => []);
    for (const change of toChanges(amounts)) bySlice[change.path.charCodeAt(0) >> (8 - this.sliceBits)]?.push(change);
    const slices = this.encode(batch, bySlice);
    const rows = this.slices.flatMap((slice, number) => {
      this.apply(slice, bySlice[number] ?? []);
      const digests = [slices.open, slices.blind].map((form) =>
        batch ? digest(form[number] as Uint8Array) : ZERO_DIGEST,
      );
      const totals = commitTotals(uint(32, batch), slice.totals);
      return fromBinary(digests.join("") + hashOf(slice.tree) + toBinary(uint(8, slice.count)) + totals);
    });
    const table = concat([preamble("S"), ...rows]);
    const root = rootOf(this.slices.map(({ tree }) => fromBinary(hashOf(tree))));
    const header = concat([
      ...[
        preamble("H"),
        LEDGER_ID,
        uint(8, batch),
        uint(8, batch),
        uint(8, batch),
        this.previous.hash,
        this.previous.root,
      ],
      ...[root, uint(1, this.sliceBits), hash(table), uint(4, ASSETS.length), hash(ASSET_LIST), ZEROS],
      ...[run(keyIdOf(this.key.publicKey)), nextKey.publicKey],
    ]);
    this.previous = { hash: hash(header), root };
    const signed = concat([header, this.key.sign(header)]);
    this.batches.push({ published: concat([signed, table]), slices });
    if (nextKey !== this.key) this.handovers.push(signed);
    this.key = nextKey;
  }

  private apply(slice: ModelSlice, changes: OpenChange[]): void {
    const replaced = changes.flatMap(({ path }) => find(slice.tree, this.sliceBits, path)?.record ?? []);
    slice.totals = adjustTotals(
      slice.totals,
      replaced,
      changes.map(({ record }) => record),
    );
    slice.count += changes.filter(({ leaf }) => leaf).length - replaced.length;
    slice.tree = update(slice.tree, this.sliceBits, changes);
  }

  private encode(batch: number, bySlice: OpenChange[][]): Slices {
    return {
      blind: bySlice.map((changes, slice) => encodeBlindSlice(BigInt(batch), slice, changes)),
      open: bySlice.map((changes, slice) => {
        const records = fromBinary(changes.map(({ record }) => record).join(""));
        return concat([
          preamble("O"),
          uint(8, batch),
          uint(1, slice),
          uint(8, changes.length),
          uint(32, batch),
          records,
        ]);
      }),
    };
  }
}
