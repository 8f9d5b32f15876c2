import { createHash } from "node:crypto";
import { closeSync, fsyncSync, mkdirSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { readSignedHeader, type SignedHeader } from "./header.js";
import { concat, equal, preamble, toHex, uint } from "../verifier/bytes.js";
import { decodeJoined, Reader } from "../verifier/reader.js";
import { demand } from "../verifier/refusal.js";
import { Halt } from "./evidence.js";
import { encodeStretch, readStretch, type Stretch } from "./stretch.js";

const STRETCHES_KEPT = 64;
const HEADERS_KEPT = 100;
const MARK = Buffer.from("audited\x02");
const CHECKSUM_BYTES = 32;

/** Never worth retrying: an auditor that cannot keep its promises on disk must not go on. */
export class StorageFailure extends Error {
  override name = "StorageFailure";
}

function sync(path: string): void {
  const descriptor = openSync(path, "r");
  try {
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
}

/** Null only if there is no such file: one that cannot be read is not one that was never written. */
function readIfThere(path: string): Buffer | null {
  try {
    return readFileSync(path);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "ENOENT") return null;
    throw new StorageFailure(`cannot read ${path}: ${String(error)}`);
  }
}

function checksumOf(body: Uint8Array): Uint8Array {
  return createHash("sha256").update(body).digest();
}

function encode(headers: readonly SignedHeader[], stretches: readonly Stretch[]): Uint8Array {
  const body = concat([
    MARK,
    uint(1, headers.length),
    ...headers.map(({ bytes }) => bytes),
    ...stretches.map(encodeStretch),
  ]);
  return concat([body, checksumOf(body)]);
}

function decode(stored: Buffer): [SignedHeader[], Stretch[]] {
  // The first version has one header, and no mark, count or checksum.
  let [count, rest] = [1, stored];
  if (!equal(stored.subarray(0, 4), preamble("H"))) {
    const body = stored.subarray(0, -CHECKSUM_BYTES);
    const isWhole = equal(body.subarray(0, MARK.length), MARK) && equal(checksumOf(body), stored.subarray(body.length));
    demand(isWhole, "it is damaged: its checksum is wrong");
    [count, rest] = [body.readUInt8(MARK.length), body.subarray(MARK.length + 1)];
  }
  const reader = new Reader(rest);
  const headers = Array.from({ length: count }, () => readSignedHeader(reader));
  const length = headers.reduce((sum, { bytes }) => sum + bytes.length, 0);
  return [headers, decodeJoined(rest.subarray(length), readStretch)];
}

/** What an auditor must remember across a crash. The tree is not here: it comes from pieces. */
export class Store {
  /** Oldest first. */
  stretches: readonly Stretch[] = [];
  /** The last accepted ones, oldest first. */
  headers: readonly SignedHeader[] = [];
  private readonly headerPath: string;
  private readonly repairPath: string;
  private readonly rosterPath: string;
  private readonly unconfirmedPath: string;
  readonly evidencePath: string;

  constructor(private readonly folder: string) {
    mkdirSync(folder, { recursive: true });
    sync(dirname(folder));
    this.headerPath = join(folder, "header.bin");
    this.repairPath = join(folder, "repairing");
    this.rosterPath = join(folder, "last-roster.toml");
    this.unconfirmedPath = join(folder, "unconfirmed");
    this.evidencePath = join(folder, "evidence.bin");
    const stored = readIfThere(this.headerPath);
    if (!stored) return;
    try {
      [this.headers, this.stretches] = decode(stored);
    } catch (error) {
      throw new StorageFailure(`cannot read ${this.headerPath}: ${String(error)}`);
    }
  }

  /** The stretches here are signed again, which only the key that replayed them may do. */
  claim(key: Uint8Array): void {
    const [path, mine] = [join(this.folder, "owner"), Buffer.from(`${toHex(key)}\n`)];
    const owner = readIfThere(path);
    if (owner?.equals(mine)) return;
    demand(!owner || !this.header, `an auditor with another key has run in ${this.folder}: start on an empty folder`);
    this.write(path, mine);
  }

  get header(): SignedHeader | null {
    return this.headers.at(-1) ?? null;
  }

  /** While true, no piece after the saved header may be used, or a suspect batch would be skipped. */
  get isRepairing(): boolean {
    return readIfThere(this.repairPath) !== null;
  }

  /** Makes its last header the last accepted one. `between` are those accepted since the save before. */
  save(newest: Stretch, between: SignedHeader[] = []): void {
    const hasAdvanced = newest.last.batch !== this.header?.batch;
    const earlier = this.stretches.filter(({ form, since }) => form !== newest.form || since !== newest.since);
    const stretches = [...earlier, newest].slice(-STRETCHES_KEPT);
    const first = between[0] ?? newest.last;
    const older = this.headers.filter(({ batch }) => batch < first.batch);
    const headers = [...older, ...between, newest.last].slice(-HEADERS_KEPT);
    this.write(this.headerPath, encode(headers, stretches));
    this.headers = headers;
    this.stretches = stretches;
    if (hasAdvanced) rmSync(this.repairPath, { force: true });
  }

  /**
   * Whether this folder began empty, and has not been level with the ledger since. A relay that lags can fill it, but
   * the folder before may have held later headers.
   */
  markIfEmpty(): boolean {
    if (!this.header) this.write(this.unconfirmedPath, new Uint8Array());
    return readIfThere(this.unconfirmedPath) !== null;
  }

  unmark(): void {
    rmSync(this.unconfirmedPath, { force: true });
    sync(this.folder);
  }

  beginRepair(): void {
    this.write(this.repairPath, new Uint8Array());
  }

  get roster(): Buffer | null {
    return readIfThere(this.rosterPath);
  }

  saveRoster(text: Uint8Array): void {
    this.write(this.rosterPath, text);
  }

  loadHalt(): Halt | null {
    const evidence = readIfThere(this.evidencePath);
    return evidence && new Halt("halted before a restart", evidence);
  }

  saveHalt(halt: Halt): void {
    this.write(this.evidencePath, halt.evidence);
  }

  private write(path: string, bytes: Uint8Array): void {
    try {
      writeFileSync(`${path}.new`, bytes);
      sync(`${path}.new`);
      renameSync(`${path}.new`, path);
      sync(this.folder);
    } catch (error) {
      throw new StorageFailure(`cannot write ${path}: ${String(error)}`);
    }
  }
}
