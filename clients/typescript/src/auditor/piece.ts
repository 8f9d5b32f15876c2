import { demand } from "../verifier/refusal.js";
import type { Assets } from "./assets.js";
import { rowOf, type Published } from "./published.js";
import type { SliceState } from "./replay.js";
import { blindChanges, decodeSlice, isOrderedWithin, openChanges } from "./slice.js";
import { adjustTotals, commitTotals } from "./totals.js";
import { hashOf, update } from "./tree.js";

/** One slice's state, and the batch that it is at. */
export interface Piece {
  published: Published;
  state: SliceState;
}

/** Refuses an invalid piece. `assets` is that batch's list, or null for the blind form. */
export function loadPiece(published: Published, slice: number, bytes: Uint8Array, assets: Assets | null): Piece {
  const { batch, sliceBits } = published.header;
  const row = rowOf(published, slice);
  const { records, blinder } = decodeSlice(bytes, assets ? "open" : "blind", batch, slice);
  const open = assets && openChanges(records, assets);
  const entries = open ?? blindChanges(records);
  demand(!entries.some(({ leaf }) => leaf === null), `piece ${slice} has a delete`);
  demand(isOrderedWithin(entries, slice, sliceBits), `piece ${slice} is disordered`);

  const tree = update(null, sliceBits, entries);
  demand(hashOf(tree) === row.hash && BigInt(entries.length) === row.count, `piece ${slice} does not match the table`);
  const totals = adjustTotals(new Map(), [], open?.map(({ record }) => record) ?? []);
  demand(!open || commitTotals(blinder, totals) === row.totals, `piece ${slice} has other totals than the table`);
  return { published, state: { tree, count: row.count, totals, blinder } };
}
