import { formatAmount, parseAmount } from "./amount.js";
import { verifyAttestedHeader } from "./attested.js";
import { equal, hash, toHex } from "./bytes.js";
import { readCertificate } from "./certificate.js";
import { nonceOf, parseAsset, tagOf, valueOf } from "./commitment.js";
import { asBoolean, asBytes, asObject, asString, asU64, isAbsent, parseJson } from "./json.js";
import { verifyProof } from "./proof.js";
import { decode } from "./reader.js";
import { demand } from "./refusal.js";
import type { Trust } from "./trust.js";

export interface VerifiedReceipt {
  account: string;
  /** In upper case. */
  asset: string;
  /** The shortest text, or null for an absence. */
  balance: string | null;
  batch: bigint;
  /** Hex. */
  root: string;
  cosigners: number;
}

const FIELDS = [
  ...["version", "account", "asset", "balance", "batch", "root", "stale", "nonce", "proof"],
  ...["reveals_proof_key", "proof_key", "certificate", "header", "handovers", "cosignatures"],
];

/** Checks a receipt, given as JSON text or as a parsed object. Throws a `Refusal` unless it holds. */
export function verifyReceipt(trust: Trust, receipt: unknown): VerifiedReceipt {
  const fields = asObject(typeof receipt === "string" ? parseJson(receipt) : receipt, "the receipt", FIELDS);
  demand(fields.version === 1, "the receipt's version is not 1");
  const account = asString(fields.account, "account");
  const asset = parseAsset(asString(fields.asset, "asset"));
  const amount = fields.balance === null ? null : parseAmount(asString(fields.balance, "balance"));
  const nonce = asBytes(fields.nonce, "nonce", 32);
  asBoolean(fields.stale, "stale");
  demand(fields.reveals_proof_key === (amount === null), "reveals_proof_key must be true exactly for an absence");

  const { header, keyring, cosigners } = verifyAttestedHeader(trust, fields);
  demand(asU64(fields.batch, "batch") === header.batch, "the batch is not the header's");
  demand(equal(asBytes(fields.root, "root"), header.postRoot), "the root is not the header's");

  const tag = tagOf(nonce, asset, account);
  const [shown] = verifyProof(header.postRoot, [hash(tag)], asBytes(fields.proof, "proof"));
  if (amount === null) {
    const proofKey = asBytes(fields.proof_key, "proof_key", 32);
    const certificate = decode(asBytes(fields.certificate, "certificate"), readCertificate);
    keyring.checkCertificate(certificate);
    demand(certificate.account === account, "the certificate is for another account");
    demand(equal(certificate.proofKeyHash, hash(proofKey)), "the certificate is for another proof key");
    demand(equal(nonce, nonceOf(proofKey, asset)), "the nonce is not that of the proof key and asset");
    demand(shown === null, "the proof shows a balance");
  } else {
    demand(isAbsent(fields.proof_key) && isAbsent(fields.certificate), "only an absence reveals the proof key");
    demand(amount > 0n, "a balance of zero is no entry");
    demand(!isAbsent(shown) && equal(shown, hash(valueOf(tag, amount, asset))), "the proof does not show this balance");
  }
  const balance = amount === null ? null : formatAmount(amount);
  return { account, asset, balance, batch: header.batch, root: toHex(header.postRoot), cosigners };
}
