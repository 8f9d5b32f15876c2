import type { Reader } from "../verifier/reader.js";
import { demand } from "../verifier/refusal.js";
import { digest, digestPair, toBinary, ZERO_DIGEST, type Binary } from "./digest.js";
import { readSignedHeader, type SignedHeader } from "./header.js";

interface Subtree {
  hash: Binary;
  count: bigint;
}

export interface TableRow extends Subtree {
  open: Binary;
  blind: Binary;
  totals: Binary;
}

export interface Published {
  header: SignedHeader;
  rows: TableRow[];
  bytes: Uint8Array;
}

export function readPublished(reader: Reader): Published {
  const start = reader.offset;
  const header = readSignedHeader(reader);
  const tableStart = reader.offset;
  reader.preamble("S");
  const next = () => toBinary(reader.bytes(32));
  const rows = Array.from({ length: 1 << header.sliceBits }, () => ({
    open: next(),
    blind: next(),
    hash: next(),
    count: reader.bigint(8),
    totals: next(),
  }));
  demand(digest(reader.bytesSince(tableStart)) === toBinary(header.table), "the table is not the header's");
  return { header, rows, bytes: reader.bytesSince(start) };
}

export function rowOf(published: Published, slice: number): TableRow {
  const row = published.rows[slice];
  demand(row !== undefined, `there is no slice ${slice}`);
  return row;
}

function joinRows(published: Published, first: number, width: number): Subtree {
  if (width === 1) return rowOf(published, first);
  const left = joinRows(published, first, width / 2);
  const right = joinRows(published, first + width / 2, width / 2);
  if (left.count === 0n && right.count <= 1n) return right;
  if (left.count === 1n && right.count === 0n) return left;
  return { hash: digestPair(1, left.hash, right.hash), count: left.count + right.count };
}

export function isCoherent(published: Published): boolean {
  return (
    published.rows.every(({ hash, count }) => (hash === ZERO_DIGEST) === (count === 0n)) &&
    joinRows(published, 0, published.rows.length).hash === toBinary(published.header.postRoot)
  );
}
