import { toHex } from "./bytes.js";
import type { Proven } from "./receipt.js";

export interface Holding {
  /** In upper case. */
  asset: string;
  /** The shortest text, or null for an absence. */
  balance: string | null;
}

interface Attestation {
  account: string;
  batch: bigint;
  /** Hex. */
  root: string;
  cosigners: number;
}

export type VerifiedReceipt = Attestation & Holding;
export type VerifiedJointReceipt = Attestation & { entries: Holding[] };

export function jointSummary({ account, entries, header, cosigners }: Proven): VerifiedJointReceipt {
  const holdings = entries.map(({ asset, balance }) => ({ asset, balance }));
  return { account, entries: holdings, batch: header.batch, root: toHex(header.postRoot), cosigners };
}

/** In the shape of the receipt itself. */
export function summary(proven: Proven): VerifiedReceipt | VerifiedJointReceipt {
  const joint = jointSummary(proven);
  const { account, entries, ...attestation } = joint;
  return proven.isJoint ? joint : { account, ...(entries[0] as Holding), ...attestation };
}
