import { concat } from "./bytes.js";

/** All the cryptography that a verifier needs. */
export type Question =
  | { kind: "sha256"; message: Uint8Array }
  | { kind: "ed25519"; key: Uint8Array; message: Uint8Array; signature: Uint8Array };

export type Answer = Uint8Array | boolean;

/**
 * A check that yields each piece of cryptography to whoever runs it. So one copy of the logic serves both
 * `noble.ts`, which answers at once, and `webcrypto.ts`, which can only answer with promises.
 *
 * Steps do nothing until they are run, so none may return void: a check hands over its verdict or its
 * answer, and a caller who forgets `yield*` gets a type error rather than a skipped check.
 */
export type Steps<T> = Generator<Question, T, Answer>;

export function* hash(...parts: Uint8Array[]): Steps<Uint8Array> {
  return (yield { kind: "sha256", message: concat(parts) }) as Uint8Array;
}

/** Whether both points decode and `[S]B = R + [k]A`, with no cofactor. The other rules are in `signature.ts`. */
export function* equationHolds(key: Uint8Array, message: Uint8Array, signature: Uint8Array): Steps<boolean> {
  return (yield { kind: "ed25519", key, message, signature }) === true;
}

export function* inTurn<T, U>(items: readonly T[], steps: (item: T) => Steps<U>): Steps<U[]> {
  const results: U[] = [];
  for (const item of items) results.push(yield* steps(item));
  return results;
}
