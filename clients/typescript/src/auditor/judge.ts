import { equal, ZEROS } from "../verifier/bytes.js";
import { readCertificate } from "../verifier/certificate.js";
import { decode, Reader } from "../verifier/reader.js";
import { demand, Refusal } from "../verifier/refusal.js";
import { assetsAfter, assetsOf, encodeAssets, readAssets } from "./assets.js";
import { asBuffer, digest } from "./digest.js";
import { EVIDENCE, type Fault } from "./evidence.js";
import { follows, readSignedHeader, type SignedHeader } from "./header.js";
import type { Keyring } from "./keyring.js";
import { isCoherent, readPublished, rowOf } from "./published.js";
import { applyDelta, decodeDelta, hasNoOp, replacedLeaves, type Rule } from "./replay.js";
import { OPEN_RECORD_BYTES, openChanges } from "./slice.js";
import { commitTotals, readTotals } from "./totals.js";
import { hashOf } from "./tree.js";
import { decodeWitness } from "./witness.js";

export interface Verdict {
  fault: Fault;
  /** For a bad slice, the first rule that it breaks. */
  rule?: Rule;
}

/** The headers of a piece of evidence, which are one for an incoherent table. */
export interface Place {
  kind: number;
  first: SignedHeader;
  faulty: SignedHeader;
}

function checkPair(keyring: Keyring, a: SignedHeader, b: SignedHeader): void {
  keyring.checkHeader(a);
  keyring.introducedBy(a).checkHeader(b);
  demand(b.batch === a.batch + 1n, "the batches are not in a row");
}

function readOpenPart(reader: Reader) {
  return {
    assets: readAssets(reader),
    blinder: reader.bytes(32),
    totals: readTotals(reader),
    records: asBuffer(reader.bytes(reader.number(4) * OPEN_RECORD_BYTES)),
  };
}

function judgeBadSlice(keyring: Keyring, reader: Reader): Rule {
  const [a, b] = [readPublished(reader), readPublished(reader)];
  const slice = reader.number(1);
  const [bytes, witness] = [reader.sized(), reader.sized()];
  const open = reader.flag() ? readOpenPart(reader) : null;
  checkPair(keyring, a.header, b.header);
  demand(follows(b.header, a.header), "the second header does not follow the first");
  demand(digest(bytes) === rowOf(b, slice)[open ? "open" : "blind"], "the ledger did not sign this slice");

  const delta = decodeDelta(b, slice, bytes, open && assetsOf(encodeAssets(open.assets), b.header));
  if (typeof delta === "string") return delta;

  const row = rowOf(a, slice);
  let tree = decodeWitness(witness, slice, a.header.sliceBits, new Map());
  demand(hashOf(tree) === row.hash, "the witness is not of the earlier batch");
  const replaced = replacedLeaves(tree, delta);
  if (hasNoOp(delta, replaced)) return "no-op";

  if (open) {
    const quoted = openChanges(open.records, open.assets);
    const leaves = replaced.filter((leaf) => leaf !== null);
    const areTheLeaves =
      quoted.length === leaves.length && quoted.every(({ leaf }, at) => leaf?.hash === leaves[at]?.hash);
    demand(areTheLeaves, "the records are not those that the slice replaces");
    demand(commitTotals(open.blinder, open.totals) === row.totals, "the totals are not of the earlier batch");
    tree = decodeWitness(witness, slice, a.header.sliceBits, new Map(quoted.map(({ path, record }) => [path, record])));
  }
  const outcome = applyDelta({ tree, count: row.count, totals: open?.totals ?? new Map(), blinder: ZEROS }, delta);
  demand(typeof outcome === "string", "the slice replays without fault");
  return outcome;
}

function judge(keyring: Keyring, reader: Reader): Verdict {
  reader.preamble("E");
  switch (reader.number(1)) {
    case EVIDENCE.fork: {
      const [a, b] = [readSignedHeader(reader), readSignedHeader(reader)];
      keyring.checkHeader(a);
      keyring.checkHeader(b);
      demand(a.batch === b.batch && !equal(a.hash, b.hash), "the headers are no fork");
      return { fault: "fork" };
    }
    case EVIDENCE["broken link"]: {
      const [a, b] = [readSignedHeader(reader), readSignedHeader(reader)];
      checkPair(keyring, a, b);
      demand(!follows(b, a), "the link holds");
      return { fault: "broken link" };
    }
    case EVIDENCE.incoherent: {
      const published = readPublished(reader);
      keyring.checkHeader(published.header);
      demand(!isCoherent(published), "the table is coherent");
      return { fault: "incoherent" };
    }
    case EVIDENCE["bad assets"]: {
      const [a, b] = [readSignedHeader(reader), readSignedHeader(reader)];
      checkPair(keyring, a, b);
      demand(follows(b, a), "the second header does not follow the first");
      demand(assetsAfter(reader.sized(), a, b) === null, "the asset list is sound");
      return { fault: "bad assets" };
    }
    case EVIDENCE["bad slice"]:
      return { fault: "bad slice", rule: judgeBadSlice(keyring, reader) };
    case EVIDENCE["two keys"]: {
      const [a, b] = [readCertificate(reader), readCertificate(reader)];
      keyring.checkCertificate(a);
      keyring.checkCertificate(b);
      demand(a.account === b.account && !equal(a.proofKeyHash, b.proofKeyHash), "the certificates do not conflict");
      return { fault: "two keys" };
    }
    default:
      throw new Refusal("the evidence is of an unknown kind");
  }
}

/** Its kind and its headers, unless it is about certificates. */
export function placeOf(evidence: Uint8Array): Place | null {
  const reader = new Reader(evidence);
  reader.preamble("E");
  const kind = reader.number(1);
  if (kind === EVIDENCE["two keys"]) return null;
  const read = () => (kind === EVIDENCE["bad slice"] ? readPublished(reader).header : readSignedHeader(reader));
  const first = read();
  return { kind, first, faulty: kind === EVIDENCE.incoherent ? first : read() };
}

/** Runs evidence as a third party would. Throws a `Refusal` if it is unfounded. */
export function judgeEvidence(keyring: Keyring, evidence: Uint8Array): Verdict {
  return decode(evidence, (reader) => judge(keyring, reader));
}
