import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const ROOTBOOK = process.env.ROOTBOOK ?? fileURLToPath(new URL("../../../../target/debug/rootbook", import.meta.url));
const LEASE_PORTS = fileURLToPath(new URL("../../../../scripts/lease-ports", import.meta.url));

export type Row = [account: string, asset: string, balance: string];

export function rootbook(args: string[], input = "") {
  assert.ok(existsSync(ROOTBOOK), `${ROOTBOOK} is missing: run cargo build, or name another in ROOTBOOK`);
  return spawnSync(ROOTBOOK, args, { input, encoding: "utf8", maxBuffer: 64 << 20 });
}

function succeed(args: string[], input = ""): string {
  const { status, stdout, stderr } = rootbook(args, input);
  assert.equal(status, 0, stderr);
  return stdout;
}

/** The first of 20 free ports, which no other test takes while this process runs. */
export function ownPorts(): number {
  return Number(execFileSync(LEASE_PORTS, [String(process.pid)], { encoding: "utf8" }));
}

function csv(rows: Row[]): string {
  const lines = rows.map(([account, ...rest]) => [`"${account.replaceAll('"', '""')}"`, ...rest].join(","));
  return `account,asset,balance\n${lines.join("\n")}\n`;
}

/** A real cluster on loopback, each node a process that a test can stop. */
export class Cluster {
  readonly scratch = mkdtempSync(join(tmpdir(), "rootbook-"));
  readonly folder = join(this.scratch, "cluster");
  readonly trustPath = join(this.folder, "trust.json");
  /** Of each proof server, and of the first. */
  readonly urls: string[];
  readonly url: string;
  private readonly nodes = new Map<string, ChildProcess>();
  private lastId = 0;

  constructor(
    genesis: Row[],
    private readonly auditors: number,
    { starts = true, provers = 1, flags = [] as string[] } = {},
  ) {
    const counts = ["--ledgers", "1", "--provers", String(provers), "--relays", "1", "--auditors", String(auditors)];
    const made = succeed([
      "init",
      this.folder,
      "--genesis",
      this.write("genesis.csv", csv(genesis)),
      ...counts,
      ...flags,
      `--base-port=${ownPorts()}`,
      "--json",
    ]);
    this.urls = (JSON.parse(made) as { urls: string[] }).urls.map((url) => `${url}/`);
    this.url = this.urls[0] ?? "";
    if (!starts) return;
    for (const name of readdirSync(this.folder)) if (/^(ledger|prover|relay|auditor)-\d+$/.test(name)) this.start(name);
  }

  /** Waits until the proof server has this many cosignatures on the newest root. */
  async settle(cosigners = this.auditors, url = this.url): Promise<void> {
    for (const deadline = Date.now() + 120_000; ;) {
      const answer = await fetch(`${url}v1/roots/${this.lastId}`).catch(() => null);
      const { cosignatures = [] } = ((await answer?.json()) ?? {}) as { cosignatures?: string[] };
      if (answer?.ok && cosignatures.length >= cosigners && (await fetch(`${url}readyz`)).ok) return;
      assert.ok(Date.now() < deadline, "the cluster did not settle");
      await sleep(50);
    }
  }

  start(name: string): void {
    this.nodes.set(name, spawn(ROOTBOOK, ["node", join(this.folder, name)], { stdio: "ignore" }));
  }

  async stop(name: string): Promise<void> {
    const node = this.nodes.get(name);
    this.nodes.delete(name);
    if (node?.kill("SIGKILL")) await once(node, "exit");
  }

  async close(): Promise<void> {
    await Promise.all([...this.nodes.keys()].map((name) => this.stop(name)));
    rmSync(this.scratch, { recursive: true });
  }

  /** Gives the batch's number. */
  submit(rows: Row[]): number {
    succeed(["submit", "-c", this.folder, "-", "--id", String(++this.lastId)], csv(rows));
    return this.lastId;
  }

  /** Many batches, quickly, each with the time when it closed. */
  stream(batches: [closedAt: string, rows: Row[]][]): void {
    const after = String(this.lastId);
    const lines = batches.flatMap(([closedAt, rows]) => [
      { open: ++this.lastId },
      ...rows.map(([account, asset, balance]) => ({ account, asset, balance })),
      { close: this.lastId, rows: rows.length, closed_at: closedAt },
    ]);
    succeed(["stream", "-c", this.folder, "--after", after], lines.map((line) => `${JSON.stringify(line)}\n`).join(""));
  }

  key(account: string): string {
    return succeed(["key", "-c", this.folder, account]).trim();
  }

  link(account: string, ...assets: string[]): string {
    return succeed(["link", "-c", this.folder, account, ...assets]).trim();
  }

  receipt(account: string, ...assets: string[]): string {
    return succeed(["prove", "-c", this.folder, account, ...assets]);
  }

  trust(): { ledger: string; ledger_keys: { key: string }[]; auditors: { name: string; key: string }[] } {
    return JSON.parse(readFileSync(this.trustPath, "utf8")) as ReturnType<Cluster["trust"]>;
  }

  /** What `rootbook verify` makes of a file. */
  verify(path: string, trust = this.trustPath): Record<string, unknown> {
    return JSON.parse(succeed(["verify", path, "--trust", trust, "--json"])) as Record<string, unknown>;
  }

  /** Gives the new file's path. */
  write(name: string, content: string | object): string {
    const path = join(this.scratch, name);
    writeFileSync(path, typeof content === "string" ? content : JSON.stringify(content));
    return path;
  }
}
