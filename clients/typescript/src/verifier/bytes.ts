import { demand } from "./refusal.js";

export const ZEROS: Uint8Array = new Uint8Array(32);

const HEX_OF_BYTE = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));
const ENCODER = new TextEncoder();

export function toHex(bytes: Uint8Array): string {
  return bytes.reduce((text, byte) => text + (HEX_OF_BYTE[byte] as string), "");
}

/** In ASCII a letter of either case has bit 6 set, and its low four bits count from 1 at "a". */
function hexDigit(text: string, index: number): number {
  const code = text.charCodeAt(index);
  return (code & 15) + 9 * (code >> 6);
}

export function fromHex(text: string): Uint8Array {
  demand(text.length % 2 === 0 && !/[^0-9a-fA-F]/.test(text), "text is not hex");
  const bytes = new Uint8Array(text.length / 2);
  for (let at = 0; at < bytes.length; at++) bytes[at] = 16 * hexDigit(text, 2 * at) + hexDigit(text, 2 * at + 1);
  return bytes;
}

export function utf8(text: string): Uint8Array {
  return ENCODER.encode(text);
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

export function equal(a: Uint8Array, b: Uint8Array): boolean {
  return a.length === b.length && a.every((byte, index) => byte === b[index]);
}

/** A big-endian unsigned integer of `width` bytes. */
export function uint(width: number, value: bigint | number): Uint8Array {
  const digits = value.toString(16).padStart(width * 2, "0");
  demand(value >= 0 && digits.length === width * 2, `${value} does not fit in ${width} bytes`);
  return fromHex(digits);
}

export function sized(bytes: Uint8Array): Uint8Array {
  return concat([uint(4, bytes.length), bytes]);
}

export function preamble(kind: string): Uint8Array {
  return utf8(`RB${kind}\x01`);
}
