import { equal, hash } from "./bytes.js";
import type { Reader } from "./reader.js";
import { demand } from "./refusal.js";
import { keyIdOf } from "./signature.js";

export type SignedHeader = ReturnType<typeof readSignedHeader>;

export function readSignedHeader(reader: Reader) {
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
  return { ...fields, message, signature, hash: hash(message), bytes: reader.bytesSince(start) };
}

export function follows(b: SignedHeader, a: SignedHeader): boolean {
  return (
    equal(b.ledger, a.ledger) &&
    b.batch === a.batch + 1n &&
    equal(b.previous, a.hash) &&
    equal(b.preRoot, a.postRoot) &&
    equal(b.keyId, keyIdOf(a.nextKey)) &&
    b.sliceBits === a.sliceBits &&
    b.id > a.id &&
    b.timeMs >= a.timeMs &&
    (b.assetCount > a.assetCount || (b.assetCount === a.assetCount && equal(b.assets, a.assets)))
  );
}

export function isHandover(header: SignedHeader): boolean {
  return !equal(keyIdOf(header.nextKey), header.keyId);
}
