import { parseAmount } from "./amount.js";
import { hash } from "./bytes.js";
import { leafHash, nonceOf, parseAsset, tagOf, valueOf } from "./commitment.js";
import { demand } from "./refusal.js";

export type Entry = Record<"nonce" | "tag" | "path" | "valueHash" | "leaf", Uint8Array>;

/** Where an account's balance sits in the tree, and what a proof must show there. */
export function deriveEntry(proofKey: Uint8Array, account: string, assetText: string, balance: string): Entry {
  const asset = parseAsset(assetText);
  const amount = parseAmount(balance);
  demand(proofKey.length === 32, "a proof key is 32 bytes");
  demand(amount > 0n, "an amount of zero is no entry");
  const nonce = nonceOf(proofKey, asset);
  const tag = tagOf(nonce, asset, account);
  const path = hash(tag);
  const valueHash = hash(valueOf(tag, amount, asset));
  return { nonce, tag, path, valueHash, leaf: leafHash(path, valueHash) };
}
