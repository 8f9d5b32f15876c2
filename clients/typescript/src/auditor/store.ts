import {
  closeSync,
  existsSync,
  fsyncSync,
  mkdirSync,
  openSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { dirname, join } from "node:path";
import { readSignedHeader, type SignedHeader } from "./header.js";
import { decode } from "../verifier/reader.js";
import { Halt } from "./evidence.js";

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

/** What an auditor must remember across a crash. The tree is not here: it comes from pieces. */
export class Store {
  private saved: SignedHeader | null;
  private readonly headerPath: string;
  private readonly repairPath: string;
  readonly evidencePath: string;

  constructor(private readonly folder: string) {
    mkdirSync(folder, { recursive: true });
    sync(dirname(folder));
    this.headerPath = join(folder, "header.bin");
    this.repairPath = join(folder, "repairing");
    this.evidencePath = join(folder, "evidence.bin");
    try {
      this.saved = existsSync(this.headerPath) ? decode(readFileSync(this.headerPath), readSignedHeader) : null;
    } catch (error) {
      throw new StorageFailure(`cannot read ${this.headerPath}: ${String(error)}`);
    }
  }

  get header(): SignedHeader | null {
    return this.saved;
  }

  /** While true, no piece after the saved header may be used, or a suspect batch would be skipped. */
  get isRepairing(): boolean {
    return existsSync(this.repairPath);
  }

  saveHeader(header: SignedHeader): void {
    const hasAdvanced = header.batch !== this.saved?.batch;
    this.write(this.headerPath, header.bytes);
    this.saved = header;
    if (hasAdvanced) rmSync(this.repairPath, { force: true });
  }

  beginRepair(): void {
    this.write(this.repairPath, new Uint8Array());
  }

  loadHalt(): Halt | null {
    return existsSync(this.evidencePath) ? new Halt("halted before a restart", readFileSync(this.evidencePath)) : null;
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
