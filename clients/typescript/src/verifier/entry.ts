import { parseAmount } from "./amount.js";
import { leafHash, nonceOf, parseAsset, tagOf, valueOf } from "./commitment.js";
import { demand } from "./refusal.js";
import { hash, type Steps } from "./steps.js";

export type Entry = Record<"nonce" | "tag" | "path" | "valueHash" | "leaf", Uint8Array>;

export function* deriveEntry(proofKey: Uint8Array, account: string, assetText: string, balance: string): Steps<Entry> {
  const asset = parseAsset(assetText);
  const amount = parseAmount(balance);
  demand(proofKey.length === 32, "a proof key is 32 bytes");
  demand(amount > 0n, "an amount of zero is no entry");
  const nonce = yield* nonceOf(proofKey, asset);
  const tag = yield* tagOf(nonce, asset, account);
  const path = yield* hash(tag);
  const valueHash = yield* hash(valueOf(tag, amount, asset));
  return { nonce, tag, path, valueHash, leaf: yield* leafHash(path, valueHash) };
}
