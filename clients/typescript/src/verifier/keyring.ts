import { equal } from "./bytes.js";
import type { Certificate } from "./certificate.js";
import { isHandover, type Header } from "./header.js";
import { demand } from "./refusal.js";
import { keyIdOf, verifySignature } from "./signature.js";
import type { Steps } from "./steps.js";
import { coversBatch, type Trust, type TrustedKey } from "./trust.js";

/** The ledger's trusted keys. Immutable, so that a refused input cannot leave a key behind. */
export class LedgerKeys {
  private constructor(
    private readonly ledger: Uint8Array,
    private readonly keys: readonly TrustedKey[],
  ) {}

  static of(trust: Trust): LedgerKeys {
    return new LedgerKeys(trust.ledger, trust.ledgerKeys);
  }

  /** A key that is already there keeps its `last_batch`. */
  withKey(key: Uint8Array): LedgerKeys {
    if (this.keys.some((known) => equal(known.key, key))) return this;
    return new LedgerKeys(this.ledger, [...this.keys, { key, lastBatch: null }]);
  }

  *withHandovers(handovers: readonly Header[]): Steps<LedgerKeys> {
    let keyring = new LedgerKeys(this.ledger, this.keys);
    for (const [index, handover] of handovers.entries()) {
      demand(yield* isHandover(handover), "a listed handover does not change the key");
      demand(handover.batch > (handovers[index - 1]?.batch ?? -1n), "the handovers' batches do not rise");
      if ((yield* keyring.keysWithId(handover.keyId)).length === 0) continue;
      demand(
        yield* keyring.trustsHeader(handover),
        `the handover at batch ${handover.batch} is not trusted`,
        "untrusted",
      );
      keyring = keyring.withKey(handover.nextKey);
    }
    return keyring;
  }

  *trustsHeader(header: Header): Steps<boolean> {
    const keys = (yield* this.keysWithId(header.keyId)).filter((key) => coversBatch(key, header.batch));
    return yield* this.isSignedBy(keys, header);
  }

  *trustsCertificate(certificate: Certificate): Steps<boolean> {
    return yield* this.isSignedBy(yield* this.keysWithId(certificate.keyId), certificate);
  }

  private *keysWithId(id: Uint8Array): Steps<TrustedKey[]> {
    const found: TrustedKey[] = [];
    for (const known of this.keys) if (equal(yield* keyIdOf(known.key), id)) found.push(known);
    return found;
  }

  private *isSignedBy(keys: TrustedKey[], signed: Header | Certificate): Steps<boolean> {
    if (!equal(signed.ledger, this.ledger)) return false;
    for (const { key } of keys) if (yield* verifySignature(key, signed.message, signed.signature)) return true;
    return false;
  }
}
