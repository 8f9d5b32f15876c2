import { X509Certificate } from "node:crypto";
import { concat, fromHex, uint, utf8 } from "../verifier/bytes.js";
import type { Identity } from "./identity.js";

const TAG = {
  integer: 0x02,
  bits: 0x03,
  utf8: 0x0c,
  utcTime: 0x17,
  time: 0x18,
  sequence: 0x30,
  set: 0x31,
  version: 0xa0,
};
const ED25519_ALGORITHM = fromHex("300506032b6570");
const COMMON_NAME_OID = fromHex("0603550403");

function der(tag: number, ...parts: Uint8Array[]): Uint8Array {
  const body = concat(parts);
  const width = body.length < 0x100 ? 1 : 2;
  const longForm = body.length < 0x80 ? [] : [uint(1, 0x80 + width)];
  return concat([uint(1, tag), ...longForm, uint(width, body.length), body]);
}

/** In PEM. Node cannot issue certificates, and this one only carries a key, so it never expires. */
export function selfSignedCertificate(identity: Identity, commonName: string): string {
  const name = der(TAG.sequence, der(TAG.set, der(TAG.sequence, COMMON_NAME_OID, der(TAG.utf8, utf8(commonName)))));
  const versionThree = der(TAG.version, der(TAG.integer, uint(1, 2)));
  const serial = der(TAG.integer, uint(1, 1));
  const validity = der(TAG.sequence, der(TAG.utcTime, utf8("000101000000Z")), der(TAG.time, utf8("99991231235959Z")));
  const body = der(TAG.sequence, versionThree, serial, ED25519_ALGORITHM, name, validity, name, identity.publicKeyInfo);
  const signature = der(TAG.bits, uint(1, 0), identity.sign(body));
  return new X509Certificate(der(TAG.sequence, body, ED25519_ALGORITHM, signature)).toString();
}
