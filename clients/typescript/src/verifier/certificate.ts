import type { Reader } from "./reader.js";
import { demand, Refusal } from "./refusal.js";

export type Certificate = ReturnType<typeof readCertificate>;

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
