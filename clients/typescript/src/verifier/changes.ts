import { formatAmount, parseAmount } from "./amount.js";
import { parseAsset } from "./commitment.js";
import { asObject, asString, asU64 } from "./json.js";
import { demand } from "./refusal.js";

const MOST_ASSETS = 65_536;
const LINE_FIELDS = ["batch", "id", "time_ms", "asset", "balance"];

/** When a batch was. A header is one too. */
export interface Stamp {
  batch: bigint;
  id: bigint;
  timeMs: bigint;
}

export interface Change extends Stamp {
  /** In upper case. */
  asset: string;
  /** The shortest text. "0" if the entry was emptied. */
  balance: string;
}

export function precedes(a: Stamp, b: Stamp): boolean {
  return a.batch < b.batch && a.id < b.id && a.timeMs <= b.timeMs;
}

export function isSameStamp(a: Stamp, b: Stamp): boolean {
  return a.batch === b.batch && a.id === b.id && a.timeMs === b.timeMs;
}

/** All that a check needs of any number of lines. Its size depends only on how many assets they name. */
export class ChangeList {
  count = 0;
  ends: { first: Change; last: Change } | null = null;
  /** Of each asset's first line and its last. */
  readonly balances = new Map<string, { first: string; last: string }>();

  /** Takes the next line as it is in JSON. The caller hashes its bytes. */
  push(line: unknown): { change: Change; bytes: Uint8Array } {
    const fields = asObject(line, "a change", LINE_FIELDS);
    const amount = parseAmount(asString(fields.balance, "balance"));
    const change = {
      batch: asU64(fields.batch, "batch"),
      id: asU64(fields.id, "id"),
      timeMs: asU64(fields.time_ms, "time_ms"),
      asset: parseAsset(asString(fields.asset, "asset")),
      balance: formatAmount(amount),
    };
    const { asset, balance } = change;
    const last = this.ends?.last;
    const isInOrder = !last || precedes(last, change) || (isSameStamp(last, change) && last.asset < asset);
    demand(isInOrder, `the line for batch ${change.batch} is out of order`, "false");
    const known = this.balances.get(asset);
    demand(known?.last !== balance, `a line for ${asset} leaves its balance as it was`, "false");
    this.balances.set(asset, { first: known?.first ?? balance, last: balance });
    demand(this.balances.size <= MOST_ASSETS, "the lines name more assets than a ledger can have");
    this.ends = { first: this.ends?.first ?? change, last: change };
    this.count += 1;
    return { change, bytes: encode(change, amount) };
  }
}

function encode({ batch, id, timeMs, asset }: Change, amount: bigint): Uint8Array {
  const bytes = new Uint8Array(41 + asset.length);
  const view = new DataView(bytes.buffer);
  view.setBigUint64(0, batch);
  view.setBigUint64(8, id);
  view.setBigUint64(16, timeMs);
  bytes[24] = asset.length;
  for (let at = 0; at < asset.length; at++) bytes[25 + at] = asset.charCodeAt(at);
  view.setBigUint64(25 + asset.length, amount >> 64n);
  view.setBigUint64(33 + asset.length, amount);
  return bytes;
}
