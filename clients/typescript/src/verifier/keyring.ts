import { equal } from "./bytes.js";
import type { Certificate } from "./certificate.js";
import { isHandover, type SignedHeader } from "./header.js";
import { demand } from "./refusal.js";
import { keyIdOf, verifySignature } from "./signature.js";
import { coversBatch, type Trust, type TrustedKey } from "./trust.js";

/** The ledger's trusted keys. Immutable, so that a refused input cannot leave a key behind. */
export class Keyring {
  private constructor(
    private readonly ledger: Uint8Array,
    private readonly keys: readonly TrustedKey[],
  ) {}

  static of(trust: Trust): Keyring {
    return new Keyring(trust.ledger, trust.ledgerKeys);
  }

  /** A key that is already there keeps its `last_batch`. */
  withKey(key: Uint8Array): Keyring {
    if (this.keys.some((known) => equal(known.key, key))) return this;
    return new Keyring(this.ledger, [...this.keys, { key, lastBatch: null }]);
  }

  withHandovers(handovers: readonly SignedHeader[]): Keyring {
    return handovers.reduce<Keyring>((keyring, handover, index) => {
      demand(isHandover(handover), "a listed handover does not change the key");
      demand(handover.batch > (handovers[index - 1]?.batch ?? -1n), "the handovers' batches do not rise");
      if (keyring.keysWithId(handover.keyId).length === 0) return keyring;
      keyring.checkHeader(handover);
      return keyring.withKey(handover.nextKey);
    }, this);
  }

  checkHeader(header: SignedHeader): void {
    const keys = this.keysWithId(header.keyId).filter((key) => coversBatch(key, header.batch));
    demand(this.isSignedBy(keys, header), `the header of batch ${header.batch} is not trusted`);
  }

  checkCertificate(certificate: Certificate): void {
    demand(this.isSignedBy(this.keysWithId(certificate.keyId), certificate), "the certificate is not trusted");
  }

  private keysWithId(id: Uint8Array): TrustedKey[] {
    return this.keys.filter(({ key }) => equal(keyIdOf(key), id));
  }

  private isSignedBy(keys: TrustedKey[], signed: SignedHeader | Certificate): boolean {
    return (
      equal(signed.ledger, this.ledger) &&
      keys.some(({ key }) => verifySignature(key, signed.message, signed.signature))
    );
  }
}
