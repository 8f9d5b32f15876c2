import { concat, uint, utf8 } from "./bytes.js";
import { demand } from "./refusal.js";
import { hash, type Steps } from "./steps.js";

export function accountBytes(account: string): Uint8Array {
  // Encoding would silently turn a lone surrogate into U+FFFD, which is another account.
  demand(!/\p{Surrogate}/u.test(account), "the account is not valid Unicode");
  const bytes = utf8(account);
  demand(bytes.length >= 1 && bytes.length <= 128, "an account is 1 to 128 bytes");
  return bytes;
}

export function isAsset(name: string): boolean {
  return /^[A-Z0-9._-]{1,20}$/.test(name);
}

/** Raises ASCII letters only: `toUpperCase` alone would also turn "ß" into "SS". */
export function parseAsset(text: string): string {
  const asset = text.replace(/[a-z]/g, (letter) => letter.toUpperCase());
  demand(isAsset(asset), "an asset is 1 to 20 characters of A-Z 0-9 . _ -");
  return asset;
}

export function nonceOf(proofKey: Uint8Array, asset: string): Steps<Uint8Array> {
  return hash(Uint8Array.of(2), proofKey, utf8(asset.padEnd(20, "\0")));
}

export function tagOf(nonce: Uint8Array, asset: string, account: string): Steps<Uint8Array> {
  return hash(Uint8Array.of(3), nonce, uint(1, asset.length), utf8(asset), accountBytes(account));
}

export function valueOf(tag: Uint8Array, amount: bigint, asset: string): Uint8Array {
  return concat([tag.subarray(0, 16), uint(16, amount), utf8(asset)]);
}

export function leafHash(path: Uint8Array, valueHash: Uint8Array): Steps<Uint8Array> {
  return hash(Uint8Array.of(0), path, valueHash);
}

export function innerHash(left: Uint8Array, right: Uint8Array): Steps<Uint8Array> {
  return hash(Uint8Array.of(1), left, right);
}

export function bitOf(path: Uint8Array, depth: number): number {
  return ((path[depth >> 3] ?? 0) >> (7 - (depth & 7))) & 1;
}
