import { concat, preamble, uint } from "../verifier/bytes.js";
import type { Reader } from "../verifier/reader.js";
import type { Form } from "../verifier/trust.js";
import { readSignedHeader, type SignedHeader } from "./header.js";
import type { Identity } from "./identity.js";

/** The batches from `since` to `last`, which were replayed without a break. */
export interface Stretch {
  form: Form;
  since: bigint;
  last: SignedHeader;
}

export function encodeStretch({ form, since, last }: Stretch): Uint8Array {
  return concat([uint(1, form === "open" ? 1 : 0), uint(8, since), last.bytes]);
}

export function readStretch(reader: Reader): Stretch {
  return { form: reader.flag() ? "open" : "blind", since: reader.bigint(8), last: readSignedHeader(reader) };
}

/** The cosignature of a stretch's last batch. */
export function cosign({ form, since, last }: Stretch, identity: Identity): Uint8Array {
  const scope = Uint8Array.of(form === "open" ? 1 : 0, 0, 2 ** last.sliceBits - 1);
  const message = concat([preamble("C"), uint(8, last.batch), last.hash, scope, uint(8, since), identity.publicKey]);
  return concat([message, identity.sign(message)]);
}
