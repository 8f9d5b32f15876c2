import { closeSync, fsyncSync, mkdirSync, openSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { readSignedHeader, type SignedHeader } from "./header.js";
import { concat } from "../verifier/bytes.js";
import { decodeJoined, Reader } from "../verifier/reader.js";
import { Halt } from "./evidence.js";
import { encodeStretch, readStretch, type Stretch } from "./stretch.js";

const STRETCHES_KEPT = 64;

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

/** What an auditor must remember across a crash. The tree is not here: it comes from pieces. */
export class Store {
  /** Oldest first. */
  stretches: readonly Stretch[] = [];
  private saved: SignedHeader | null = null;
  private readonly headerPath: string;
  private readonly repairPath: string;
  readonly evidencePath: string;

  constructor(private readonly folder: string) {
    mkdirSync(folder, { recursive: true });
    sync(dirname(folder));
    this.headerPath = join(folder, "header.bin");
    this.repairPath = join(folder, "repairing");
    this.evidencePath = join(folder, "evidence.bin");
    const stored = readIfThere(this.headerPath);
    if (!stored) return;
    try {
      this.saved = readSignedHeader(new Reader(stored));
      this.stretches = decodeJoined(stored.subarray(this.saved.bytes.length), readStretch);
    } catch (error) {
      throw new StorageFailure(`cannot read ${this.headerPath}: ${String(error)}`);
    }
  }

  get header(): SignedHeader | null {
    return this.saved;
  }

  /** While true, no piece after the saved header may be used, or a suspect batch would be skipped. */
  get isRepairing(): boolean {
    return readIfThere(this.repairPath) !== null;
  }

  /** Makes its last header the last accepted one. */
  save(newest: Stretch): void {
    const hasAdvanced = newest.last.batch !== this.saved?.batch;
    const earlier = this.stretches.filter(({ form, since }) => form !== newest.form || since !== newest.since);
    const stretches = [...earlier, newest].slice(-STRETCHES_KEPT);
    this.write(this.headerPath, concat([newest.last.bytes, ...stretches.map(encodeStretch)]));
    this.saved = newest.last;
    this.stretches = stretches;
    if (hasAdvanced) rmSync(this.repairPath, { force: true });
  }

  beginRepair(): void {
    this.write(this.repairPath, new Uint8Array());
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
