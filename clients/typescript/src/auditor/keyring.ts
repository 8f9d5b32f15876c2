import type { Certificate } from "../verifier/certificate.js";
import type { Header } from "../verifier/header.js";
import { LedgerKeys } from "../verifier/keyring.js";
import { run } from "../verifier/noble.js";
import { demand } from "../verifier/refusal.js";
import type { Trust } from "../verifier/trust.js";

/** The verifier's keyring, with its steps run on the spot. */
export class Keyring {
  constructor(private readonly keys: LedgerKeys) {}

  static of(trust: Trust): Keyring {
    return new Keyring(LedgerKeys.of(trust));
  }

  introducedBy(header: Header): Keyring {
    return new Keyring(run(this.keys.introducedBy(header)));
  }

  withHandovers(handovers: readonly Header[]): Keyring {
    return new Keyring(run(this.keys.withHandovers(handovers)));
  }

  checkHeader(header: Header): void {
    demand(run(this.keys.trustsHeader(header)), `the header of batch ${header.batch} is not trusted`);
  }

  checkCertificate(certificate: Certificate): void {
    demand(run(this.keys.trustsCertificate(certificate)), "the certificate is not trusted");
  }
}
