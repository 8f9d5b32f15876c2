import { equal } from "../verifier/bytes.js";
import { readHeader, withHash, type SignedHeader } from "../verifier/header.js";
import { run } from "../verifier/noble.js";
import type { Reader } from "../verifier/reader.js";
import { keyIdOf } from "../verifier/signature.js";

export type { SignedHeader };

export function readSignedHeader(reader: Reader): SignedHeader {
  return run(withHash(readHeader(reader)));
}

export function follows(b: SignedHeader, a: SignedHeader): boolean {
  return (
    equal(b.ledger, a.ledger) &&
    b.batch === a.batch + 1n &&
    equal(b.previous, a.hash) &&
    equal(b.preRoot, a.postRoot) &&
    equal(b.keyId, run(keyIdOf(a.nextKey))) &&
    b.sliceBits === a.sliceBits &&
    b.id > a.id &&
    b.timeMs >= a.timeMs &&
    (b.assetCount > a.assetCount || (b.assetCount === a.assetCount && equal(b.assets, a.assets)))
  );
}
