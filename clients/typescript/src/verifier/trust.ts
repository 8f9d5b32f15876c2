import { equal, toHex } from "./bytes.js";
import { asBoolean, asBytes, asList, asObject, asString, asU64, isAbsent, parseJson } from "./json.js";
import { demand } from "./refusal.js";

export type Form = "open" | "blind";

export interface TrustedKey {
  key: Uint8Array;
  lastBatch: bigint | null;
}

export interface LedgerKey extends TrustedKey {
  /** False for a stolen key. */
  certifies: boolean;
}

export interface TrustedAuditor extends TrustedKey {
  name: string;
  form: Form;
  groups: string[];
}

export interface Requirement {
  atLeast: bigint;
  open: boolean;
  group: string | null;
}

export interface Trust {
  ledger: Uint8Array;
  ledgerKeys: LedgerKey[];
  auditors: TrustedAuditor[];
  require: Requirement[];
}

export function asForm(value: unknown): Form {
  demand(value === "open" || value === "blind", "form must be open or blind");
  return value;
}

export function coversBatch(key: TrustedKey, batch: bigint): boolean {
  return key.lastBatch === null || key.lastBatch >= batch;
}

/** A group of this name gives a key's first batch. Before that, its seat was another auditor's. */
export const FROM_BATCH = /^from-batch-([0-9]{1,19})$/;

/** Also matches the group that gives the batch from which receipts may need a key. */
export const DUE_FROM = /^(?:needed-)?from-batch-([0-9]{1,19})$/;

function firstBatch({ groups }: TrustedAuditor, pattern = FROM_BATCH): bigint {
  const stated = groups.map((group) => BigInt(pattern.exec(group)?.[1] ?? 0));
  return stated.reduce((latest, batch) => (batch > latest ? batch : latest), 0n);
}

/** The first batch that this auditor's key may cosign. */
export function firstBatchOf(trust: Trust, key: Uint8Array): bigint {
  const listed = trust.auditors.find((auditor) => equal(auditor.key, key));
  return listed ? firstBatch(listed) : 0n;
}

/** Where this auditor must begin, however late it starts. A file with no auditors is only a list of keys. */
export function dueFrom(trust: Trust, key: Uint8Array): bigint | null {
  if (trust.auditors.length === 0) return null;
  const listed = trust.auditors.find((auditor) => equal(auditor.key, key));
  demand(listed !== undefined, "its trust file lacks its key: copy in that of its enrolment");
  return firstBatch(listed, DUE_FROM);
}

export function countsAt(auditor: TrustedAuditor, batch: bigint): boolean {
  return firstBatch(auditor) <= batch && coversBatch(auditor, batch);
}

function parseKey(fields: Record<string, unknown>): TrustedKey {
  return {
    key: asBytes(fields.key, "key", 32),
    lastBatch: isAbsent(fields.last_batch) ? null : asU64(fields.last_batch, "last_batch"),
  };
}

function parseLedgerKey(value: unknown): LedgerKey {
  const fields = asObject(value, "a ledger key", ["key", "last_batch", "certifies"]);
  const certifies = fields.certifies === undefined || asBoolean(fields.certifies, "certifies");
  demand(certifies || !isAbsent(fields.last_batch), "a key that no longer certifies must have a last_batch");
  return { ...parseKey(fields), certifies };
}

function parseAuditor(value: unknown): TrustedAuditor {
  const fields = asObject(value, "an auditor", ["name", "key", "form", "groups", "last_batch"]);
  const groups = fields.groups === undefined ? [] : asList(fields.groups, "groups");
  return {
    ...parseKey(fields),
    name: asString(fields.name, "name"),
    form: asForm(fields.form),
    groups: groups.map((group) => asString(group, "a group")),
  };
}

function parseRequirement(value: unknown): Requirement {
  const fields = asObject(value, "a requirement", ["at_least", "open", "group"]);
  return {
    atLeast: asU64(fields.at_least, "at_least"),
    open: fields.open !== undefined && asBoolean(fields.open, "open"),
    group: isAbsent(fields.group) ? null : asString(fields.group, "group"),
  };
}

function areDistinct(keys: TrustedKey[]): boolean {
  return new Set(keys.map(({ key }) => toHex(key))).size === keys.length;
}

/** Reads a trust file, given as JSON text or as a parsed object. */
export function parseTrust(file: unknown): Trust {
  const allowed = ["version", "ledger", "ledger_keys", "auditors", "require"];
  const fields = asObject(typeof file === "string" ? parseJson(file) : file, "the trust file", allowed);
  demand(fields.version === 1, "the trust file's version is not 1");
  const auditors = asList(fields.auditors, "auditors").map(parseAuditor);
  const ledgerKeys = asList(fields.ledger_keys, "ledger_keys").map(parseLedgerKey);
  demand(areDistinct(auditors), "an auditor key is listed twice");
  demand(areDistinct(ledgerKeys), "a ledger key is listed twice");
  return {
    ledger: asBytes(fields.ledger, "ledger", 32),
    ledgerKeys,
    auditors,
    require: asList(fields.require, "require").map(parseRequirement),
  };
}
