import type { Reader } from "./reader.js";
import { demand } from "./refusal.js";

export type Cosignature = ReturnType<typeof readCosignature>;

export function readCosignature(reader: Reader) {
  const start = reader.offset;
  reader.preamble("C");
  const cosignature = {
    batch: reader.bigint(8),
    headerHash: reader.bytes(32),
    open: reader.flag(),
    firstSlice: reader.number(1),
    lastSlice: reader.number(1),
    since: reader.bigint(8),
    key: reader.bytes(32),
    message: reader.bytesSince(start),
    signature: reader.bytes(64),
  };
  demand(cosignature.firstSlice <= cosignature.lastSlice, "a cosignature's range is backwards");
  demand(cosignature.since <= cosignature.batch, "a cosignature's since is after its batch");
  return cosignature;
}
