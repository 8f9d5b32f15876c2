import assert from "node:assert/strict";
import { test } from "node:test";
import { readPublished } from "../src/auditor/published.js";
import { decodeDelta } from "../src/auditor/replay.js";
import { concat, preamble, uint } from "../src/verifier/bytes.js";
import { decode } from "../src/verifier/reader.js";
import { ModelLedger } from "./model-ledger.js";

// The spec's 1,000,000 records are for sizing. Taking them for a rule made evidence that others found unfounded.
test("a slice of over a million records is not malformed", () => {
  const count = 1_000_001;
  const deletes = Buffer.alloc(count * 64);
  for (let index = 0; index < count; index++) deletes.writeUInt32BE(index, index * 64);
  const bytes = concat([preamble("B"), uint(8, 0), uint(1, 0), uint(8, count), deletes]);
  const published = decode(new ModelLedger(0, 1).batches[0]?.published as Uint8Array, readPublished);
  const delta = decodeDelta(published, 0, bytes, null);
  assert.equal(typeof delta === "string" ? delta : delta.changes.length, count);
});
