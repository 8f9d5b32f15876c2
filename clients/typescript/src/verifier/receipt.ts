import { formatAmount, parseAmount } from "./amount.js";
import { verifyAttestedHeader, type Attested } from "./attested.js";
import { equal } from "./bytes.js";
import { readCertificate, type Credential } from "./certificate.js";
import { nonceOf, parseAsset, tagOf, valueOf } from "./commitment.js";
import { asBoolean, asBytes, asList, asObject, asString, asU64, isAbsent, parseJson } from "./json.js";
import type { LedgerKeys } from "./keyring.js";
import { verifyProof, type ProofNode } from "./proof.js";
import { decode } from "./reader.js";
import { demand } from "./refusal.js";
import { hash, inTurn, type Steps } from "./steps.js";
import type { Trust } from "./trust.js";

export interface ProvenEntry {
  /** In upper case. */
  asset: string;
  /** The shortest text, or null for an absence. */
  balance: string | null;
  nonce: Uint8Array;
  path: Uint8Array;
}

/** All that a receipt which holds has shown. */
export interface Proven extends Attested {
  account: string;
  isJoint: boolean;
  entries: ProvenEntry[];
  /** The proof server's word. Nothing signs it. */
  stale: boolean;
  tree: ProofNode;
}

const ENTRY_FIELDS = ["asset", "balance", "nonce"];
const SHARED_FIELDS = [
  ...["version", "account", "batch", "root", "stale", "proof"],
  ...["reveals_proof_key", "proof_key", "certificate", "header", "handovers", "cosignatures"],
];

function* readClaim(account: string, fields: Record<string, unknown>) {
  const asset = parseAsset(asString(fields.asset, "asset"));
  const amount = fields.balance === null ? null : parseAmount(asString(fields.balance, "balance"));
  demand(amount !== 0n, "a balance of zero is no entry");
  const nonce = asBytes(fields.nonce, "nonce", 32);
  const tag = yield* tagOf(nonce, asset, account);
  const valueHash = amount === null ? null : yield* hash(valueOf(tag, amount, asset));
  return { asset, balance: amount === null ? null : formatAmount(amount), nonce, path: yield* hash(tag), valueHash };
}

/** Without the ledger's word that this is the account's key, any made-up key would show an absence. */
export function* certifiedProofKey(
  keyring: LedgerKeys,
  account: string,
  { proofKey, certificate }: Pick<Credential, "proofKey" | "certificate">,
  claims: readonly Pick<ProvenEntry, "asset" | "nonce">[],
): Steps<Uint8Array> {
  demand(yield* keyring.trustsCertificate(certificate), "the certificate is not trusted", "uncertified");
  demand(certificate.account === account, "the certificate is for another account", "false");
  demand(equal(certificate.proofKeyHash, yield* hash(proofKey)), "the certificate is for another proof key", "false");
  for (const { nonce, asset } of claims) {
    demand(equal(nonce, yield* nonceOf(proofKey, asset)), "a nonce is not that of the proof key and asset", "false");
  }
  return proofKey;
}

/** Checks an ordinary or a joint receipt, given as JSON text or as a parsed object. */
export function* verifyReceipt(trust: Trust, receipt: unknown): Steps<Proven> {
  const parsed = asObject(typeof receipt === "string" ? parseJson(receipt) : receipt, "the receipt");
  const isJoint = "entries" in parsed;
  const fields = asObject(parsed, "the receipt", [...SHARED_FIELDS, ...(isJoint ? ["entries"] : ENTRY_FIELDS)]);
  demand(fields.version === 1, "the receipt's version is not 1");
  const account = asString(fields.account, "account");
  const stale = asBoolean(fields.stale, "stale");
  const listed = isJoint
    ? asList(fields.entries, "entries").map((entry) => asObject(entry, "an entry", ENTRY_FIELDS))
    : [fields];
  demand(listed.length > 0, "the receipt has no entries");
  const claims = yield* inTurn(listed, (entry) => readClaim(account, entry));
  const hasAbsence = claims.some(({ balance }) => balance === null);
  demand(fields.reveals_proof_key === hasAbsence, "reveals_proof_key must be true exactly for an absence");

  const attested = yield* verifyAttestedHeader(trust, fields);
  const { header, keyring } = attested;
  demand(asU64(fields.batch, "batch") === header.batch, "the batch is not the header's", "false");
  demand(equal(asBytes(fields.root, "root"), header.postRoot), "the root is not the header's", "false");

  if (hasAbsence) {
    const proofKey = asBytes(fields.proof_key, "proof_key", 32);
    const certificate = decode(asBytes(fields.certificate, "certificate"), readCertificate);
    yield* certifiedProofKey(keyring, account, { proofKey, certificate }, claims);
  } else {
    demand(isAbsent(fields.proof_key) && isAbsent(fields.certificate), "only an absence reveals the proof key");
  }

  const paths = claims.map(({ path }) => path);
  const { values, tree } = yield* verifyProof(header.postRoot, paths, asBytes(fields.proof, "proof"));
  const entries = claims.map(({ valueHash, ...entry }, index) => {
    const shown = values[index];
    const agrees = valueHash === null ? shown === null : !isAbsent(shown) && equal(shown, valueHash);
    demand(agrees, `the proof does not show this ${valueHash ? "balance" : "absence"} of ${entry.asset}`, "false");
    return entry;
  });
  return { ...attested, account, isJoint, entries, stale, tree };
}
