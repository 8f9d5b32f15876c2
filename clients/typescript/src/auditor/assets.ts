import { concat, preamble, uint } from "../verifier/bytes.js";
import { isAsset } from "../verifier/commitment.js";
import { decode, type Reader } from "../verifier/reader.js";
import { demand, unlessRefused } from "../verifier/refusal.js";
import { digest, fromBinary, toBinary } from "./digest.js";
import type { SignedHeader } from "./header.js";

export type Assets = readonly string[];

export function readAssets(reader: Reader): Assets {
  reader.preamble("A");
  const names = reader.list(() => toBinary(reader.bytes(reader.number(1))));
  demand(names.length <= 65_536, "the asset list is too long");
  demand(names.every(isAsset), "the asset list has an invalid name");
  demand(new Set(names).size === names.length, "the asset list repeats a name");
  return names;
}

export function encodeAssets(names: Assets): Uint8Array {
  const body = names.map((name) => String.fromCharCode(name.length) + name).join("");
  return concat([preamble("A"), uint(4, names.length), fromBinary(body)]);
}

function demandDigest(bytes: Uint8Array, header: SignedHeader): void {
  demand(digest(bytes) === toBinary(header.assets), "the asset list is not the header's");
}

export function assetsOf(bytes: Uint8Array, header: SignedHeader): Assets {
  demandDigest(bytes, header);
  const names = decode(bytes, readAssets);
  demand(names.length === header.assetCount, "the asset list's count is not the header's");
  return names;
}

/** Refuses bytes that the ledger did not sign. Gives null if it signed a list that cannot follow `a`'s. */
export function assetsAfter(bytes: Uint8Array, a: SignedHeader, b: SignedHeader): Assets | null {
  demandDigest(bytes, b);
  const names = unlessRefused(() => assetsOf(bytes, b));
  return names && digest(encodeAssets(names.slice(0, a.assetCount))) === toBinary(a.assets) ? names : null;
}
