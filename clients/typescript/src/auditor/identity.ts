import { createPrivateKey, createPublicKey, sign, type KeyObject } from "node:crypto";
import { concat, fromHex } from "../verifier/bytes.js";
import { demand } from "../verifier/refusal.js";
import { asBuffer } from "./digest.js";

const PKCS8_ED25519_PREFIX = fromHex("302e020100300506032b657004220420");

/** An Ed25519 key that signs. */
export class Identity {
  readonly publicKeyInfo: Uint8Array;
  readonly publicKey: Uint8Array;

  private constructor(private readonly key: KeyObject) {
    demand(key.asymmetricKeyType === "ed25519", "the key is not Ed25519");
    this.publicKeyInfo = createPublicKey(key).export({ type: "spki", format: "der" });
    this.publicKey = this.publicKeyInfo.subarray(-32);
  }

  static fromPem(pem: string): Identity {
    return new Identity(createPrivateKey(pem));
  }

  static fromSeed(seed: Uint8Array): Identity {
    const key = asBuffer(concat([PKCS8_ED25519_PREFIX, seed]));
    return new Identity(createPrivateKey({ key, format: "der", type: "pkcs8" }));
  }

  toPem(): string {
    return this.key.export({ type: "pkcs8", format: "pem" }).toString();
  }

  sign(message: Uint8Array): Uint8Array {
    return sign(null, message, this.key);
  }
}
