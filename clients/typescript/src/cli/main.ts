#!/usr/bin/env node
import { X509Certificate } from "node:crypto";
import { createReadStream, readFileSync } from "node:fs";
import { availableParallelism } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { Identity, runAuditor } from "../auditor/index.js";
import { parseTrust, Refusal } from "../verifier/index.js";
import { decodeText, formatJson } from "../verifier/json.js";
import { run } from "../verifier/noble.js";
import { verifyReceipt } from "../verifier/receipt.js";
import { StatementReader } from "../verifier/statement-stream.js";
import { checkStatement } from "../verifier/statement.js";
import { statementSummary, summary } from "../verifier/summary.js";
import { asForm, type Trust } from "../verifier/trust.js";
import { Conformance } from "./conform.js";
import { logTo } from "./log.js";
import { watched } from "./watched.js";

const LAST_WORDS_MS = 2_000;
const USAGE = `Usage:
  rootbook-ts verify --trust FILE [--opening-trust FILE] RECEIPT
      Check a receipt, a joint receipt or an account's statement (- for standard input).
      Exits 0 if it holds, 1 if not, 2 for any other error.
  rootbook-ts audit --relay HOST:PORT [--relay ...] --ca FILE --trust FILE --key FILE --form open|blind --data DIR
      Audit a live cluster until interrupted. The key is Ed25519, as PKCS#8 PEM.
      --threads N share the replay: by default one for each core, up to 8.
  rootbook-ts conform
      Speak the conformance line protocol on standard input and output.`;

const STRING = { type: "string" } as const;

function required<T>(value: T | undefined, name: string): T {
  if (value === undefined) throw new Error(`${name} is missing\n${USAGE}`);
  return value;
}

function readOption(path: string | undefined, name: string): Buffer {
  return readFileSync(required(path, name));
}

function readTrust(content: Buffer): Trust {
  return parseTrust(decodeText(content));
}

function readAuthorities(content: Buffer): string {
  // Throws unless there is one. Given none, Node would believe the system's authorities.
  new X509Certificate(content);
  return content.toString();
}

function rosterBeside(authorities: string): Buffer | null {
  try {
    return readFileSync(join(dirname(authorities), "roster.toml"));
  } catch {
    return null;
  }
}

async function verify(args: string[]): Promise<void> {
  const options = { trust: STRING, "opening-trust": STRING };
  const { values, positionals } = parseArgs({ args, options, allowPositionals: true });
  if (positionals.length > 1) throw new Error("verify takes one receipt");
  const trust = readTrust(readOption(values.trust, "--trust"));
  const earlier = values["opening-trust"];
  const openingTrust = earlier === undefined ? trust : readTrust(readFileSync(earlier));
  const input = positionals[0] === "-" ? process.stdin : createReadStream(required(positionals[0], "RECEIPT"));
  try {
    const reader = new StatementReader();
    for await (const piece of input) reader.feed(piece as Buffer);
    const { fields, list, linesDigest } = reader.end();
    const verified =
      "changes" in fields
        ? statementSummary(run(checkStatement(trust, fields, list, linesDigest, openingTrust)))
        : summary(run(verifyReceipt(trust, fields)));
    console.log(formatJson(verified));
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    console.error(`refused: ${error.message}`);
    process.exitCode = 1;
  }
}

async function audit(args: string[]): Promise<void> {
  const { values } = parseArgs({
    args,
    options: {
      relay: { ...STRING, multiple: true },
      ca: STRING,
      trust: STRING,
      key: STRING,
      form: STRING,
      data: STRING,
      threads: STRING,
    },
  });
  const threads = Number(values.threads ?? Math.min(availableParallelism(), 8));
  if (!Number.isInteger(threads) || threads < 1 || threads > 64) throw new Error("--threads takes 1 to 64");
  const log = logTo(process.stderr);
  const options = {
    relays: required(values.relay, "--relay"),
    caPem: watched(required(values.ca, "--ca"), readAuthorities, log),
    trust: watched(required(values.trust, "--trust"), readTrust, log),
    roster: () => rosterBeside(required(values.ca, "--ca")),
    identity: Identity.fromPem(readOption(values.key, "--key").toString()),
    form: asForm(required(values.form, "--form")),
    dataFolder: required(values.data, "--data"),
    threads,
    log,
  };
  const interrupt = new AbortController();
  for (const signal of ["SIGINT", "SIGTERM"]) {
    process.once(signal, () => {
      interrupt.abort();
    });
  }
  await runAuditor(options, interrupt.signal).finally(() => {
    // Lines that nobody reads would keep the process alive.
    setTimeout(() => process.exit(), LAST_WORDS_MS).unref();
  });
}

async function conform(): Promise<void> {
  const session = new Conformance();
  for await (const line of createInterface({ input: process.stdin, crlfDelay: Infinity }))
    console.log(await session.answer(line));
}

const [command, ...args] = process.argv.slice(2);
try {
  if (command === "--help" || args.includes("--help")) console.log(USAGE);
  else if (command === "verify") await verify(args);
  else if (command === "audit") await audit(args);
  else if (command === "conform") await conform();
  else throw new Error(`expected a command\n${USAGE}`);
} catch (error) {
  console.error(`error: ${error instanceof Error ? error.message : String(error)}`);
  process.exitCode = 2;
}
