import type { Attested } from "./attested.js";
import { equal, toHex } from "./bytes.js";
import { decode, type Reader } from "./reader.js";
import { demand } from "./refusal.js";
import { verifySignature } from "./signature.js";
import type { Steps } from "./steps.js";
import type { Trust } from "./trust.js";

/** Whose word it is that a statement has every change. */
export interface Signer {
  /** A delegate signs under the exchange's mandate, as its proof servers do. */
  kind: "exchange" | "delegate" | "auditor";
  /** "exchange", a delegate's key in hex, or an auditor's name. */
  name: string;
}

function readMandate(reader: Reader) {
  const start = reader.offset;
  reader.preamble("M");
  return {
    ledger: reader.bytes(32),
    delegate: reader.bytes(32),
    lastBatch: reader.bigint(8),
    keyId: reader.bytes(8),
    message: reader.bytesSince(start),
    signature: reader.bytes(64),
  };
}

function readListSignature(reader: Reader) {
  reader.preamble("L");
  return {
    signed: reader.bytes(32),
    key: reader.bytes(32),
    message: reader.bytesSince(0),
    signature: reader.bytes(64),
    mandate: reader.flag() ? readMandate(reader) : null,
  };
}

/** Refuses a signature that is not on `subject`. Gives null for a stranger's. */
export function* signerOf(
  bytes: Uint8Array,
  subject: Uint8Array,
  trust: Trust,
  closing: Attested,
): Steps<Signer | null> {
  const { signed, key, message, signature, mandate } = decode(bytes, readListSignature);
  const isSound = equal(signed, subject) && (yield* verifySignature(key, message, signature));
  demand(isSound, "a signature is not for this statement: a line, an asset or the period was changed", "false");

  // What the trust file says of a key outweighs any mandate.
  const ledgerKey = closing.keyring.find(key);
  if (ledgerKey) return ledgerKey.certifies ? { kind: "exchange", name: "exchange" } : null;
  const auditor = trust.auditors.find((listed) => equal(listed.key, key));
  if (auditor) {
    const isRevoked = auditor.lastBatch !== null && !auditor.groups.includes("ends-with-this-file");
    return auditor.form === "open" && !isRevoked ? { kind: "auditor", name: auditor.name } : null;
  }
  const isDelegate =
    mandate !== null &&
    equal(mandate.delegate, key) &&
    closing.header.batch <= mandate.lastBatch &&
    (yield* closing.keyring.trustsCertificate(mandate));
  return isDelegate ? { kind: "delegate", name: toHex(key) } : null;
}
