import { concat, preamble, sized, uint } from "../verifier/bytes.js";
import { encodeAssets, type Assets } from "./assets.js";
import { fromBinary } from "./digest.js";
import type { Piece } from "./piece.js";
import type { Published } from "./published.js";
import { decodeDelta, replacedLeaves } from "./replay.js";
import { encodeTotals } from "./totals.js";
import { encodeWitness } from "./witness.js";

export const EVIDENCE = { fork: 1, "broken link": 2, incoherent: 3, "bad assets": 4, "bad slice": 5, "two keys": 6 };

export type Fault = keyof typeof EVIDENCE;

export function encodeEvidence(fault: Fault, parts: Uint8Array[]): Uint8Array {
  return concat([preamble("E"), uint(1, EVIDENCE[fault]), ...parts]);
}

/** The ledger signed something wrong. */
export class Halt extends Error {
  override name = "Halt";

  constructor(
    message: string,
    readonly evidence: Uint8Array,
  ) {
    super(message);
  }
}

export function haltFor(fault: Fault, batch: bigint, parts: Uint8Array[]): Halt {
  return new Halt(`${fault} at batch ${batch}`, encodeEvidence(fault, parts));
}

export function badSliceEvidence(
  a: Piece,
  b: Published,
  slice: number,
  bytes: Uint8Array,
  assets: Assets | null,
): Uint8Array {
  const { tree, blinder, totals } = a.state;
  const delta = decodeDelta(b, slice, bytes, assets);
  const isDecoded = typeof delta !== "string";
  const witness = isDecoded ? encodeWitness(tree, b.header.sliceBits, delta.changes) : new Uint8Array();
  const parts = [a.published.bytes, b.bytes, uint(1, slice), sized(bytes), sized(witness), uint(1, assets ? 1 : 0)];
  if (assets) {
    const records = isDecoded ? replacedLeaves(tree, delta).flatMap((leaf) => leaf?.record ?? []) : [];
    parts.push(
      encodeAssets(assets),
      blinder,
      encodeTotals(totals),
      uint(4, records.length),
      fromBinary(records.join("")),
    );
  }
  return encodeEvidence("bad slice", parts);
}
