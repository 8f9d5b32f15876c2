import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { concat } from "./bytes.js";
import { accountBytes } from "./commitment.js";
import type { Answer, Question, Steps } from "./steps.js";

const { Point } = ed25519;

function decodePoint(bytes: Uint8Array): typeof Point.BASE | null {
  try {
    return Point.fromBytes(bytes);
  } catch {
    return null;
  }
}

function answer(question: Question): Answer {
  if (question.kind === "sha256") return sha256(question.message);
  // The library's own `verify` multiplies the equation by 8, which the protocol forbids.
  const { key, message, signature } = question;
  const encodedR = signature.subarray(0, 32);
  const [a, r] = [decodePoint(key), decodePoint(encodedR)];
  if (a === null || r === null) return false;
  const k = bytesToNumberLE(sha512(concat([encodedR, key, message]))) % Point.Fn.ORDER;
  return Point.BASE.multiplyUnsafe(bytesToNumberLE(signature.subarray(32))).equals(r.add(a.multiplyUnsafe(k)));
}

/** Runs steps synchronously. */
export function run<T>(steps: Steps<T>): T {
  let step = steps.next();
  while (!step.done) step = steps.next(answer(step.value));
  return step.value;
}

/** Only the holder of the ledger secret can do this, so it is no step of any check. */
export function proofKeyOf(secret: Uint8Array, account: string): Uint8Array {
  return hmac(sha256, secret, accountBytes(account));
}
