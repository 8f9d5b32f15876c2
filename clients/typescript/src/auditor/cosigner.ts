// Asking a relay which batches have an auditor's cosignature.
import { equal, toHex } from "../verifier/bytes.js";
import { readCosignature } from "../verifier/cosignature.js";
import { decodeJoined } from "../verifier/reader.js";
import type { Form } from "../verifier/trust.js";
import type { SignedHeader } from "./header.js";
import { hasStatus, type Relay } from "./relay.js";

export class Cosigner {
  constructor(
    readonly key: Uint8Array,
    readonly form: Form,
    private readonly signal: AbortSignal,
  ) {}

  /** The runs of kept batches that are known to lack its cosignature, oldest first. */
  async gaps(relay: Relay, first: bigint, last: SignedHeader): Promise<{ from: bigint; to: bigint }[]> {
    const query = `slices=0-${2 ** last.sliceBits - 1}&from=${first}&to=${last.batch}`;
    const answer = await relay.get(`/v1/uncosigned/${this.form}/${toHex(this.key)}?${query}`, this.signal);
    return decodeJoined(answer, (reader) => ({ from: reader.bigint(8), to: reader.bigint(8) }));
  }

  /** The batch after the last that it has cosigned, or else `due`. */
  async leftOff(relay: Relay, due: bigint, head: SignedHeader): Promise<bigint> {
    if (head.batch <= due) return due;
    let next = head.batch + 1n;
    try {
      for (const { from, to } of (await this.gaps(relay, due, head)).reverse()) if (to + 1n === next) next = from;
      // A relay names only the gaps that it knows of.
      return next > due && (await this.hasCosigned(relay, next - 1n)) ? next : due;
    } catch (error) {
      if (hasStatus(error, 410)) return next;
      if (hasStatus(error, 404)) return due;
      throw error;
    }
  }

  private async hasCosigned(relay: Relay, batch: bigint): Promise<boolean> {
    const held = decodeJoined(await relay.get(`/v1/cosignatures/${batch}`, this.signal), readCosignature);
    return held.some(({ key, open }) => equal(key, this.key) && open === (this.form === "open"));
  }
}
