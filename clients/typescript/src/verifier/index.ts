import * as attested from "./attested.js";
import * as entry from "./entry.js";
import { run } from "./noble.js";
import * as proof from "./proof.js";
import * as receipt from "./receipt.js";
import { demand } from "./refusal.js";
import * as signature from "./signature.js";
import * as statement from "./statement.js";
import { jointSummary, summary, type VerifiedJointReceipt, type VerifiedReceipt } from "./summary.js";
import type { Trust } from "./trust.js";

export type { Attested } from "./attested.js";
export { fromHex, toHex } from "./bytes.js";
export type { Entry } from "./entry.js";
export { Refusal, type RefusalKind } from "./refusal.js";
export type { VerifiedStatement } from "./statement.js";
export type { Holding, VerifiedJointReceipt, VerifiedReceipt } from "./summary.js";
export { parseTrust, type Trust } from "./trust.js";

/** Checks a receipt for one asset, given as JSON text or as a parsed object. Throws a `Refusal` unless it holds. */
export function verifyReceipt(trust: Trust, json: unknown): VerifiedReceipt {
  const verified = summary(run(receipt.verifyReceipt(trust, json)));
  demand("asset" in verified, "this is a joint receipt, which verifyJointReceipt reads");
  return verified;
}

/** As `verifyReceipt`, for a joint receipt. An ordinary receipt gives one entry. */
export function verifyJointReceipt(trust: Trust, json: unknown): VerifiedJointReceipt {
  return jointSummary(run(receipt.verifyReceipt(trust, json)));
}

/** Checks an account's statement. `openingTrust` is for an opening receipt from before a change of keys. */
export function verifyStatement(trust: Trust, json: unknown, openingTrust?: Trust): statement.VerifiedStatement {
  return run(statement.verifyStatement(trust, json, openingTrust));
}

/** Checks the `header`, `handovers` and `cosignatures` fields of a JSON object. */
export function verifyAttestedHeader(trust: Trust, fields: Record<string, unknown>): attested.Attested {
  return run(attested.verifyAttestedHeader(trust, fields));
}

/** Gives each path's value hash, or null where it is absent. Throws a `Refusal` for a bad proof. */
export function verifyProof(root: Uint8Array, paths: readonly Uint8Array[], bytes: Uint8Array): (Uint8Array | null)[] {
  return run(proof.verifyProof(root, paths, bytes)).values;
}

export function verifySignature(key: Uint8Array, message: Uint8Array, bytes: Uint8Array): boolean {
  return run(signature.verifySignature(key, message, bytes));
}

/** Where an account's balance sits in the tree, and what a proof must show there. */
export function deriveEntry(proofKey: Uint8Array, account: string, asset: string, balance: string): entry.Entry {
  return run(entry.deriveEntry(proofKey, account, asset, balance));
}
