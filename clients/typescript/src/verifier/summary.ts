import { toHex } from "./bytes.js";
import type { Signer } from "./list-signature.js";
import type { Proven } from "./receipt.js";
import type { Balance, CheckedStatement } from "./statement.js";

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

/** As `rootbook verify --json` prints it. */
export interface StatementSummary {
  account: string;
  from_batch: bigint;
  to_batch: bigint;
  from_ms: bigint | null;
  to_ms: bigint | null;
  assets: string[];
  all_assets: boolean;
  opening: Balance[];
  closing: Balance[];
  change_count: number;
  cosigners: number;
  signers: Signer[];
}

export function statementSummary(checked: CheckedStatement): StatementSummary {
  const { account, from, to, assets, opening, closing, signers } = checked;
  return {
    ...{ account, assets, opening, closing, signers },
    from_batch: from.header.batch,
    to_batch: to.header.batch,
    from_ms: checked.fromMs,
    to_ms: checked.toMs,
    all_assets: checked.allAssets,
    change_count: checked.changeCount,
    cosigners: Math.min(from.cosigners, to.cosigners),
  };
}
