import type { Reader } from "./reader.js";
import { demand, Refusal } from "./refusal.js";

export type Certificate = ReturnType<typeof readCertificate>;
export type Credential = ReturnType<typeof readCredential>;

function readAccount(reader: Reader): string {
  const bytes = reader.bytes(reader.number(1));
  demand(bytes.length >= 1 && bytes.length <= 128, "an account is 1 to 128 bytes");
  try {
    // Accounts are taken exactly, so a leading byte-order mark must survive.
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Refusal("the account is not valid UTF-8");
  }
}

/** What a user is given: the proof key, then its certificate. */
export function readCredential(reader: Reader) {
  reader.preamble("U");
  const proofKey = reader.bytes(32);
  const start = reader.offset;
  return { proofKey, certificate: readCertificate(reader), certificateBytes: reader.bytesSince(start) };
}

export function readCertificate(reader: Reader) {
  const start = reader.offset;
  reader.preamble("K");
  return {
    ledger: reader.bytes(32),
    proofKeyHash: reader.bytes(32),
    keyId: reader.bytes(8),
    account: readAccount(reader),
    message: reader.bytesSince(start),
    signature: reader.bytes(64),
  };
}
