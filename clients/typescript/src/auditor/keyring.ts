import { equal } from "../verifier/bytes.js";
import type { Certificate } from "../verifier/certificate.js";
import type { Header } from "../verifier/header.js";
import { LedgerKeys } from "../verifier/keyring.js";
import { run } from "../verifier/noble.js";
import { demand } from "../verifier/refusal.js";
import { keyIdOf } from "../verifier/signature.js";
import type { LedgerKey, Trust } from "../verifier/trust.js";

/** The verifier's keyring, with its steps run on the spot. */
export class Keyring {
  constructor(
    private readonly keys: LedgerKeys,
    private readonly listed: readonly LedgerKey[] = [],
  ) {}

  static of(trust: Trust): Keyring {
    return new Keyring(LedgerKeys.of(trust), trust.ledgerKeys);
  }

  introducedBy(header: Header): Keyring {
    return new Keyring(run(this.keys.introducedBy(header)), this.listed);
  }

  withHandovers(handovers: readonly Header[]): Keyring {
    return new Keyring(run(this.keys.withHandovers(handovers)), this.listed);
  }

  checkHeader(header: Header): void {
    demand(run(this.keys.trustsHeader(header)), `the header of batch ${header.batch} is not trusted`);
  }

  checkCertificate(certificate: Certificate): void {
    demand(run(this.keys.trustsCertificate(certificate)), "the certificate is not trusted");
  }

  isStolen(signer: Uint8Array): boolean {
    return this.listedAs(signer).some(({ certifies }) => !certifies);
  }

  isUnderAKeyInUse(header: Header): boolean {
    const isRetired = this.listedAs(header.keyId).some(({ lastBatch }) => lastBatch !== null);
    return !isRetired && run(this.keys.trustsHeader(header));
  }

  /** Refuses a fork of which a stolen key signed either header, if `newest` shows that the ledger has gone on under another. */
  refuseAThiefs(held: Header, second: Header, newest: Header): void {
    const isAThiefs = (this.isStolen(held.keyId) || this.isStolen(second.keyId)) && this.isUnderAKeyInUse(newest);
    demand(!isAThiefs, `a stolen key has signed a second header ${second.batch}`);
  }

  private listedAs(signer: Uint8Array): LedgerKey[] {
    return this.listed.filter(({ key }) => equal(run(keyIdOf(key)), signer));
  }
}
