import { demand, unlessRefused } from "../verifier/refusal.js";
import type { Assets } from "./assets.js";
import { digest, type Binary } from "./digest.js";
import { rowOf, type Published } from "./published.js";
import { assetIndexOf, blindChanges, decodeSlice, encodeBlindSlice, isOrderedWithin, openChanges } from "./slice.js";
import type { OpenChange } from "./slice.js";
import { adjustTotals, commitTotals, type Totals } from "./totals.js";
import { find, hashOf, update, type Change, type Leaf, type Tree } from "./tree.js";

export type Rule =
  "malformed" | "unknown asset" | "disordered" | "no-op" | "other asset" | "blind digest" | "subtree" | "totals";

export interface SliceState {
  tree: Tree;
  count: bigint;
  /** Empty in the blind form. */
  totals: Totals;
  blinder: Uint8Array;
}

export interface Delta {
  published: Published;
  slice: number;
  changes: readonly Change[];
  open: { changes: readonly OpenChange[]; blinder: Uint8Array } | null;
}

/** The rules of step 7 that need no earlier state. `assets` is null for the blind form. */
export function decodeDelta(
  published: Published,
  slice: number,
  bytes: Uint8Array,
  assets: Assets | null,
): Delta | Rule {
  const { batch, sliceBits } = published.header;
  const decoded = unlessRefused(() => decodeSlice(bytes, assets ? "open" : "blind", batch, slice));
  if (decoded === null) return "malformed";
  let open: Delta["open"] = null;
  if (assets) {
    const changes = unlessRefused(() => openChanges(decoded.records, assets));
    if (changes === null) return "unknown asset";
    open = { changes, blinder: decoded.blinder };
  }
  const changes = open?.changes ?? blindChanges(decoded.records);
  return isOrderedWithin(changes, slice, sliceBits) ? { published, slice, changes, open } : "disordered";
}

/** For each change, the leaf that it overwrites or deletes. */
export function replacedLeaves(tree: Tree, delta: Delta): (Leaf | null)[] {
  return delta.changes.map(({ path }) => find(tree, delta.published.header.sliceBits, path));
}

export function hasNoOp(delta: Delta, replaced: readonly (Leaf | null)[]): boolean {
  return delta.changes.some(({ leaf }, index) => leaf?.valueHash === replaced[index]?.valueHash);
}

/** The remaining rules of step 7, in order. Leaves `before` as it was. */
export function applyDelta(before: SliceState, delta: Delta): SliceState | Rule {
  const { published, slice, changes, open } = delta;
  const row = rowOf(published, slice);
  const replaced = replacedLeaves(before.tree, delta);
  if (hasNoOp(delta, replaced)) return "no-op";

  const oldRecords: Binary[] = [];
  if (open) {
    for (const [index, { record }] of open.changes.entries()) {
      const old = replaced[index];
      if (!old) continue;
      demand(old.record !== null, "the record of an overwritten entry is missing");
      if (assetIndexOf(old.record) !== assetIndexOf(record)) return "other asset";
      oldRecords.push(old.record);
    }
    if (digest(encodeBlindSlice(published.header.batch, slice, changes)) !== row.blind) return "blind digest";
  }

  const tree = update(before.tree, published.header.sliceBits, changes);
  const growth = changes.filter(({ leaf }) => leaf !== null).length - replaced.filter((old) => old !== null).length;
  const count = before.count + BigInt(growth);
  if (hashOf(tree) !== row.hash || count !== row.count) return "subtree";
  if (!open) return { ...before, tree, count };

  const newRecords = open.changes.map(({ record }) => record);
  const totals = adjustTotals(before.totals, oldRecords, newRecords);
  return commitTotals(open.blinder, totals) === row.totals ? { tree, count, totals, blinder: open.blinder } : "totals";
}
