import { equal } from "./bytes.js";
import type { Reader } from "./reader.js";
import { demand } from "./refusal.js";
import { keyIdOf } from "./signature.js";
import { hash, type Steps } from "./steps.js";

/** A signed header as it is read, before any hashing. */
export type Header = ReturnType<typeof readHeader>;
export type SignedHeader = Header & { hash: Uint8Array };

export function readHeader(reader: Reader) {
  const start = reader.offset;
  reader.preamble("H");
  const fields = {
    ledger: reader.bytes(32),
    batch: reader.bigint(8),
    id: reader.bigint(8),
    timeMs: reader.bigint(8),
    previous: reader.bytes(32),
    preRoot: reader.bytes(32),
    postRoot: reader.bytes(32),
    sliceBits: reader.number(1),
    table: reader.bytes(32),
    assetCount: reader.number(4),
    assets: reader.bytes(32),
    rowsMark: reader.bytes(32),
    keyId: reader.bytes(8),
    nextKey: reader.bytes(32),
  };
  demand(fields.sliceBits <= 8, "slice_bits is above 8");
  const message = reader.bytesSince(start);
  const signature = reader.bytes(64);
  return { ...fields, message, signature, bytes: reader.bytesSince(start) };
}

export function* withHash(header: Header): Steps<SignedHeader> {
  return { ...header, hash: yield* hash(header.message) };
}

export function* isHandover(header: Header): Steps<boolean> {
  return !equal(yield* keyIdOf(header.nextKey), header.keyId);
}
