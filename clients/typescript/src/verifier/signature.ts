import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { concat, equal, hash } from "./bytes.js";

const { Point } = ed25519;
const GROUP_ORDER = Point.Fn.ORDER;

function acceptablePoint(bytes: Uint8Array): typeof Point.BASE | null {
  try {
    const point = Point.fromBytes(bytes);
    return equal(point.toBytes(), bytes) && !point.isSmallOrder() ? point : null;
  } catch {
    return null;
  }
}

/** The library's own `verify` multiplies the equation by 8, which the protocol forbids. */
export function verifySignature(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  if (key.length !== 32 || signature.length !== 64) return false;
  const encodedR = signature.subarray(0, 32);
  const a = acceptablePoint(key);
  const r = acceptablePoint(encodedR);
  const s = bytesToNumberLE(signature.subarray(32));
  if (a === null || r === null || s >= GROUP_ORDER) return false;
  const k = bytesToNumberLE(sha512(concat([encodedR, key, message]))) % GROUP_ORDER;
  return Point.BASE.multiplyUnsafe(s).equals(r.add(a.multiplyUnsafe(k)));
}

export function keyIdOf(key: Uint8Array): Uint8Array {
  return hash(key).subarray(0, 8);
}
