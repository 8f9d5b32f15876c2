import { concat, preamble, uint } from "../verifier/bytes.js";
import type { Reader } from "../verifier/reader.js";
import { demand } from "../verifier/refusal.js";
import { digest, fromBinary, type Binary } from "./digest.js";
import { amountOf, assetIndexOf } from "./slice.js";

/** Sums by asset index. */
export type Totals = ReadonlyMap<number, bigint>;

export function adjustTotals(totals: Totals, removed: readonly Binary[], added: readonly Binary[]): Totals {
  const sums = new Map(totals);
  const add = (index: number, amount: bigint) => sums.set(index, (sums.get(index) ?? 0n) + amount);
  for (const record of removed) add(assetIndexOf(record), -amountOf(record));
  for (const record of added) add(assetIndexOf(record), amountOf(record));
  return sums;
}

export function encodeTotals(totals: Totals): Uint8Array {
  const held = [...totals].filter(([, total]) => total !== 0n).sort(([a], [b]) => a - b);
  const body = held.map(([index, total]) => index.toString(16).padStart(4, "0") + total.toString(16).padStart(64, "0"));
  // Only totals quoted in evidence can be driven out of range.
  demand(!body.some((text) => text.length !== 68 || text.includes("-")), "a total is out of range");
  return concat([preamble("N"), uint(4, held.length), Buffer.from(body.join(""), "hex")]);
}

export function readTotals(reader: Reader): Totals {
  reader.preamble("N");
  const held = reader.list(() => [reader.number(2), reader.bigint(32)] as const);
  const isCanonical = held.every(([index, total], place) => total > 0n && index > (held[place - 1]?.[0] ?? -1));
  demand(isCanonical, "totals must be above zero, by rising index");
  return new Map(held);
}

export function commitTotals(blinder: Uint8Array, totals: Totals): Binary {
  return digest(concat([uint(1, 4), blinder, fromBinary(digest(encodeTotals(totals)))]));
}
