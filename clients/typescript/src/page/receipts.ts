import { toHex } from "../verifier/bytes.js";
import { narrowProof } from "../verifier/proof.js";
import type { Proven } from "../verifier/receipt.js";

/** A receipt's JSON fields, whether or not they hold. */
export type Receipt = Record<string, unknown>;

/** A receipt for 1,000 assets among a billion entries takes under 2 MiB. */
export const MOST_JSON_BYTES = 16 << 20;

/** Not every verifier reads joint receipts, so one entry makes an ordinary receipt. */
export function entryFields(entries: Receipt[]): Receipt {
  return entries.length === 1 ? { ...entries[0] } : { entries };
}

/** A statement holds joint receipts, even for one entry. */
export function asJoint(receipt: Receipt): Receipt {
  const { asset, balance, nonce, ...shared } = receipt;
  return "entries" in receipt ? receipt : { ...shared, entries: [{ asset, balance, nonce }] };
}

/** The same receipt without its absences, and so without the proof key. */
export function balancesOnly({ account, entries, header, stale, tree }: Proven, whole: Receipt): Receipt {
  const held = entries.filter(({ balance }) => balance !== null);
  const paths = held.map(({ path }) => path);
  return {
    version: 1,
    account,
    ...entryFields(held.map(({ asset, balance, nonce }) => ({ asset, balance, nonce: toHex(nonce) }))),
    batch: header.batch,
    root: toHex(header.postRoot),
    stale,
    reveals_proof_key: false,
    proof: toHex(narrowProof(tree, paths)),
    header: whole.header,
    handovers: whole.handovers,
    cosignatures: whole.cosignatures,
  };
}
