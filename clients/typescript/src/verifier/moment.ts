import { equal } from "./bytes.js";
import type { Header, SignedHeader } from "./header.js";

/**
 * Whether `next` shows that `header` is of the last batch that closed before a time. The ledger could sign a second
 * successor with a later time, so `next` must be a cosigned one.
 */
export function isLastBefore(header: SignedHeader, timeMs: bigint, next: Header): boolean {
  const follows = next.batch === header.batch + 1n && equal(next.previous, header.hash);
  return follows && header.timeMs < timeMs && timeMs <= next.timeMs;
}
