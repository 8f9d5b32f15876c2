import { concat, preamble, uint, ZEROS } from "../verifier/bytes.js";
import { decode, Reader } from "../verifier/reader.js";
import { demand } from "../verifier/refusal.js";
import type { Form } from "../verifier/trust.js";
import type { Assets } from "./assets.js";
import { asBuffer, digest, fromBinary, ZERO_DIGEST, type Binary } from "./digest.js";
import { makeLeaf, type Change } from "./tree.js";

export const OPEN_RECORD_BYTES = 50;
const BLIND_RECORD_BYTES = 64;
const ZERO_AMOUNT = "\0".repeat(16);

export interface Slice {
  count: number;
  /** Zeros in the blind form. */
  blinder: Uint8Array;
  records: Buffer;
}

export interface OpenChange extends Change {
  readonly record: Binary;
}

export function batchOfSlice(bytes: Uint8Array): bigint {
  const reader = new Reader(bytes);
  reader.bytes(4);
  return reader.bigint(8);
}

export function decodeSlice(bytes: Uint8Array, form: Form, batch: bigint, slice: number): Slice {
  return decode(bytes, (reader) => {
    reader.preamble(form === "open" ? "O" : "B");
    demand(reader.bigint(8) === batch && reader.number(1) === slice, "the slice has another batch or number");
    const count = Number(reader.bigint(8));
    // A copy, since a view would keep the whole download alive.
    const blinder = form === "open" ? Uint8Array.from(reader.bytes(32)) : ZEROS;
    const records = reader.bytes(count * (form === "open" ? OPEN_RECORD_BYTES : BLIND_RECORD_BYTES));
    return { count, blinder, records: asBuffer(records) };
  });
}

export function encodeBlindSlice(batch: bigint, slice: number, changes: readonly Change[]): Uint8Array {
  const records = fromBinary(changes.map(({ path, leaf }) => path + (leaf?.valueHash ?? ZERO_DIGEST)).join(""));
  return concat([preamble("B"), uint(8, batch), uint(1, slice), uint(8, changes.length), records]);
}

export function assetIndexOf(record: Binary): number {
  return record.charCodeAt(32) * 256 + record.charCodeAt(33);
}

const amountBytes = new DataView(new ArrayBuffer(16));

export function amountOf(record: Binary): bigint {
  for (let index = 0; index < 16; index++) amountBytes.setUint8(index, record.charCodeAt(34 + index));
  return (amountBytes.getBigUint64(0) << 64n) | amountBytes.getBigUint64(8);
}

export function blindChanges(records: Buffer): Change[] {
  const changes: Change[] = [];
  for (let at = 0; at < records.length; at += BLIND_RECORD_BYTES) {
    const path = records.toString("latin1", at, at + 32);
    const valueHash = records.toString("latin1", at + 32, at + 64);
    changes.push({ path, leaf: valueHash === ZERO_DIGEST ? null : makeLeaf(path, valueHash, null) });
  }
  return changes;
}

/** Refuses an asset index that is not in the list. */
export function openChanges(records: Buffer, assets: Assets): OpenChange[] {
  const changes: OpenChange[] = [];
  for (let at = 0; at < records.length; at += OPEN_RECORD_BYTES) {
    const record = records.toString("latin1", at, at + OPEN_RECORD_BYTES);
    const asset = assets[assetIndexOf(record)];
    demand(asset !== undefined, "a record names an unknown asset");
    const path = digest(records.subarray(at, at + 32));
    const amount = record.slice(34);
    const leaf =
      amount === ZERO_AMOUNT ? null : makeLeaf(path, digest(fromBinary(record.slice(0, 16) + amount + asset)), record);
    changes.push({ path, leaf, record });
  }
  return changes;
}

export function isOrderedWithin(changes: readonly Change[], slice: number, sliceBits: number): boolean {
  return changes.every(
    ({ path }, index) => path.charCodeAt(0) >> (8 - sliceBits) === slice && path > (changes[index - 1]?.path ?? ""),
  );
}
