import { equal } from "./bytes.js";
import type { Certificate } from "./certificate.js";
import { isHandover, type Header } from "./header.js";
import { demand } from "./refusal.js";
import { keyIdOf, verifySignature } from "./signature.js";
import type { Steps } from "./steps.js";
import { coversBatch, type Trust, type LedgerKey } from "./trust.js";

type Signed = Pick<Certificate, "ledger" | "keyId" | "message" | "signature">;

/** The ledger's trusted keys. Immutable, so that a refused input cannot leave a key behind. */
export class LedgerKeys {
  private constructor(
    private readonly ledger: Uint8Array,
    private readonly keys: readonly LedgerKey[],
  ) {}

  static of(trust: Trust): LedgerKeys {
    return new LedgerKeys(trust.ledger, trust.ledgerKeys);
  }

  /** The keyring after a trusted header. A thief can date a header at will, so a retired key names no successor. */
  *introducedBy(header: Header): Steps<LedgerKeys> {
    const isRetired = (yield* this.keysWithId(header.keyId)).some(({ lastBatch }) => lastBatch !== null);
    return isRetired ? this : this.withKey(header.nextKey);
  }

  /** @param cosigned A header that a trusted auditor has cosigned, which confirms a handover to its signer. */
  *withHandovers(handovers: readonly Header[], cosigned: Header | null = null): Steps<LedgerKeys> {
    let keyring = new LedgerKeys(this.ledger, this.keys);
    for (const [index, handover] of handovers.entries()) {
      const { batch, keyId, nextKey } = handover;
      demand(yield* isHandover(handover), "a listed handover does not change the key");
      demand(batch > (handovers[index - 1]?.batch ?? -1n), "the handovers' batches do not rise");
      const signers = yield* keyring.keysWithId(keyId);
      if (signers.length === 0) continue;
      demand(yield* keyring.trustsHeader(handover), `the handover at batch ${batch} is not trusted`, "untrusted");
      const isConfirmed =
        cosigned !== null &&
        // Auditors may have followed a stolen key's thief before they knew.
        signers.every(({ certifies }) => certifies) &&
        // The whole key: a thief who found one with its id could sign the header again.
        equal(nextKey, cosigned.nextKey) &&
        equal(yield* keyIdOf(nextKey), cosigned.keyId) &&
        (yield* verifySignature(nextKey, cosigned.message, cosigned.signature));
      keyring = isConfirmed ? keyring.withKey(nextKey) : yield* keyring.introducedBy(handover);
    }
    return keyring;
  }

  *trustsHeader(header: Header): Steps<boolean> {
    return yield* this.isSignedBy(yield* this.keysFor(header), header);
  }

  /** Those that the header names, and that may sign its batch. */
  *keysFor(header: Header): Steps<LedgerKey[]> {
    // A last batch of 0 marks a key that only certifies.
    const signs = (key: LedgerKey) => key.lastBatch !== 0n && coversBatch(key, header.batch);
    return (yield* this.keysWithId(header.keyId)).filter(signs);
  }

  find(key: Uint8Array): LedgerKey | undefined {
    return this.keys.find((known) => equal(known.key, key));
  }

  /** A mandate is trusted as a certificate is. */
  *trustsCertificate(certificate: Signed): Steps<boolean> {
    const keys = (yield* this.keysWithId(certificate.keyId)).filter(({ certifies }) => certifies);
    return yield* this.isSignedBy(keys, certificate);
  }

  /** A key that is already there keeps its limits. */
  private withKey(key: Uint8Array): LedgerKeys {
    if (this.find(key)) return this;
    return new LedgerKeys(this.ledger, [...this.keys, { key, lastBatch: null, certifies: true }]);
  }

  *keysWithId(id: Uint8Array): Steps<LedgerKey[]> {
    const found: LedgerKey[] = [];
    for (const known of this.keys) if (equal(yield* keyIdOf(known.key), id)) found.push(known);
    return found;
  }

  private *isSignedBy(keys: LedgerKey[], signed: Signed): Steps<boolean> {
    if (!equal(signed.ledger, this.ledger)) return false;
    for (const { key } of keys) if (yield* verifySignature(key, signed.message, signed.signature)) return true;
    return false;
  }
}
