import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { demand, Refusal } from "./refusal.js";

export { bytesToHex as toHex, utf8ToBytes as utf8 };

export const ZEROS: Uint8Array = new Uint8Array(32);

export function fromHex(text: string): Uint8Array {
  try {
    return hexToBytes(text);
  } catch {
    throw new Refusal("text is not hex");
  }
}

/** Takes a list rather than arguments, since a list can be longer than the call stack allows. */
export function concat(parts: readonly Uint8Array[]): Uint8Array {
  const joined = new Uint8Array(parts.reduce((length, part) => length + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}

export function hash(...parts: Uint8Array[]): Uint8Array {
  return sha256(concat(parts));
}

export function equal(a: Uint8Array, b: Uint8Array): boolean {
  return a.length === b.length && a.every((byte, index) => byte === b[index]);
}

/** A big-endian unsigned integer of `width` bytes. */
export function uint(width: number, value: bigint | number): Uint8Array {
  const digits = value.toString(16).padStart(width * 2, "0");
  demand(value >= 0 && digits.length === width * 2, `${value} does not fit in ${width} bytes`);
  return hexToBytes(digits);
}

export function sized(bytes: Uint8Array): Uint8Array {
  return concat([uint(4, bytes.length), bytes]);
}

export function preamble(kind: string): Uint8Array {
  return utf8ToBytes(`RB${kind}\x01`);
}
