// Asking a relay which batches have an auditor's cosignature.
import { equal, toHex } from "../verifier/bytes.js";
import { readCosignature } from "../verifier/cosignature.js";
import { decode, decodeJoined } from "../verifier/reader.js";
import type { Form } from "../verifier/trust.js";
import type { SignedHeader } from "./header.js";
import { readPublished } from "./published.js";
import { hasStatus, type Relay } from "./relay.js";

const PROVABLE_ROOTS = 100n;

/** Batches in a row, with both ends. */
export interface Run {
  from: bigint;
  to: bigint;
}

export class Cosigner {
  constructor(
    readonly key: Uint8Array,
    readonly form: Form,
    private readonly signal: AbortSignal,
  ) {}

  /** The runs of kept batches that are known to lack its cosignature, oldest first. */
  async gaps(relay: Relay, first: bigint, last: Pick<SignedHeader, "batch" | "sliceBits">): Promise<Run[]> {
    const query = `slices=0-${2 ** last.sliceBits - 1}&from=${first}&to=${last.batch}`;
    const answer = await relay.get(`/v1/uncosigned/${this.form}/${toHex(this.key)}?${query}`, this.signal);
    return decodeJoined(answer, (reader) => ({ from: reader.bigint(8), to: reader.bigint(8) }));
  }

  /** The batch after the last from `first` on that it has cosigned, or that is gone. */
  async leftOff(relay: Relay, first: bigint): Promise<bigint | null> {
    // A relay tells of no gap past its own head, which may be behind another's.
    const head = decode(await relay.get("/v1/head", this.signal), readPublished).header;
    // The ledger's own pieces are that old.
    if (head.batch - first < PROVABLE_ROOTS) return null;
    let next = head.batch + 1n;
    try {
      for (const { from, to } of (await this.gaps(relay, first, head)).reverse()) if (to + 1n === next) next = from;
      // A relay may not know of older gaps. To ask about a batch takes the store.
      const isSure = head.batch - next < PROVABLE_ROOTS;
      if (next > first && (isSure || (await this.hasCosigned(relay, next - 1n)))) return next;
    } catch (error) {
      if (hasStatus(error, 410)) return next;
      if (!hasStatus(error, 404)) throw error;
    }
    return null;
  }

  private async hasCosigned(relay: Relay, batch: bigint): Promise<boolean> {
    const held = decodeJoined(await relay.get(`/v1/cosignatures/${batch}`, this.signal), readCosignature);
    return held.some(({ key, open }) => equal(key, this.key) && open === (this.form === "open"));
  }
}
