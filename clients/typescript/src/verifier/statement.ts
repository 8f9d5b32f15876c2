import { formatAmount, parseAmount } from "./amount.js";
import { concat, equal, preamble, toHex, uint, utf8 } from "./bytes.js";
import { readCredential } from "./certificate.js";
import { ChangeList, isSameStamp, precedes, type Change } from "./changes.js";
import { nonceOf, parseAsset, tagOf } from "./commitment.js";
import type { Header, SignedHeader } from "./header.js";
import { asBytes, asList, asObject, asString, asU64, formatJson, parseJson } from "./json.js";
import { signerOf, type Signer } from "./list-signature.js";
import { decode } from "./reader.js";
import { certifiedProofKey, verifyReceipt, type Proven } from "./receipt.js";
import { demand } from "./refusal.js";
import { hash, inTurn, type Steps } from "./steps.js";
import type { Trust } from "./trust.js";

type Fields = Record<string, unknown>;

export interface Balance {
  asset: string;
  balance: string;
}

/** All that a statement which holds has shown, but for its lines. */
export interface CheckedStatement {
  account: string;
  fromMs: bigint | null;
  toMs: bigint | null;
  from: Proven;
  to: Proven;
  assets: string[];
  /** Whether those are all that the ledger had. */
  allAssets: boolean;
  opening: Balance[];
  closing: Balance[];
  changeCount: number;
  /** At least one: the exchange, then delegates, then auditors. */
  signers: Signer[];
}

export interface VerifiedStatement extends CheckedStatement {
  changes: Change[];
}

const FIELDS = [
  ...["version", "account", "from_ms", "to_ms", "assets", "opening", "changes", "closing"],
  ...["opening_receipt", "closing_receipt", "credential", "signatures"],
];
const KINDS = ["exchange", "delegate", "auditor"];

export function* isAssetList(names: readonly string[], header: Header): Steps<boolean> {
  const listed = concat(names.map((name) => utf8(String.fromCharCode(name.length) + name)));
  return equal(yield* hash(preamble("A"), uint(4, names.length), listed), header.assets);
}

/** By name, with no zeros. */
function listed(entries: readonly { asset: string; balance: string | null }[]): Balance[] {
  const held = entries.flatMap(({ asset, balance }) => (balance === null ? [] : [{ asset, balance }]));
  return held.sort((a, b) => (a.asset < b.asset ? -1 : 1));
}

function* verifyEnd(trust: Trust, fields: Fields, end: "opening" | "closing"): Steps<Proven> {
  const proven = yield* verifyReceipt(trust, asObject(fields[`${end}_receipt`], `the ${end} receipt`));
  demand(proven.isJoint, `the ${end} receipt is not a joint receipt`);
  demand(proven.account === fields.account, `the ${end} receipt is for another account`, "false");
  const stated = asList(fields[end], end).map((value) => {
    const { asset, balance } = asObject(value, "a balance", ["asset", "balance"]);
    const amount = parseAmount(asString(balance, "balance"));
    return { asset: parseAsset(asString(asset, "asset")), balance: formatAmount(amount) };
  });
  const areSame = JSON.stringify(stated) === JSON.stringify(listed(proven.entries));
  demand(areSame, `the ${end} balances are not those of the receipt`, "false");
  return proven;
}

function checkedPeriod(fields: Fields, from: SignedHeader, to: SignedHeader, { ends }: ChangeList) {
  const fromMs = fields.from_ms === null ? null : asU64(fields.from_ms, "from_ms");
  const toMs = fields.to_ms === null ? null : asU64(fields.to_ms, "to_ms");
  const isSound =
    (equal(from.hash, to.hash) || precedes(from, to)) &&
    (fromMs === null || from.timeMs < fromMs) &&
    (toMs === null || (to.timeMs < toMs && (fromMs ?? 0n) <= toMs));
  demand(isSound, "the period's batches and times contradict each other", "false");
  if (ends) {
    const { first, last } = ends;
    demand(precedes(from, first) && first.timeMs >= (fromMs ?? 0n), "a line is before the period", "false");
    demand(isSameStamp(last, to) || precedes(last, to), "a line is after the period", "false");
  }
  return { fromMs, toMs };
}

function demandLinesLead(from: Proven, to: Proven, list: ChangeList): void {
  const entriesOf = ({ entries }: Proven) => entries.map(({ asset, nonce }) => `${asset} ${toHex(nonce)}`).join();
  demand(entriesOf(from) === entriesOf(to), "the two receipts do not have the same entries", "false");
  const proven = new Set(from.entries.map(({ asset }) => asset));
  demand(proven.size === from.entries.length, "a receipt repeats an asset");
  for (const asset of list.balances.keys()) demand(proven.has(asset), `the receipts lack ${asset}`, "false");
  from.entries.forEach(({ asset, balance }, index) => {
    const opening = balance ?? "0";
    const lines = list.balances.get(asset);
    demand(lines?.first !== opening, `a line for ${asset} leaves its balance as it was`, "false");
    const leads = (lines?.last ?? opening) === (to.entries[index]?.balance ?? "0");
    demand(leads, `the lines for ${asset} do not lead to its balance in the closing receipt`, "false");
  });
}

/** The digest of each asset's tag and opening balance. */
function* scopeOf(assets: string[], credential: unknown, from: Proven, { keyring }: Proven): Steps<Uint8Array> {
  const covered = new Set(assets);
  demand(covered.size === assets.length, "an asset is repeated");
  for (const { asset } of from.entries) demand(covered.has(asset), `the assets lack ${asset}`, "false");
  let proofKey: Uint8Array | null = null;
  if (credential !== null) {
    const given = decode(asBytes(credential, "credential"), readCredential);
    proofKey = yield* certifiedProofKey(keyring, from.account, given, from.entries);
  }
  const proven = new Map(from.entries.map((entry) => [entry.asset, entry]));
  const parts: Uint8Array[] = [];
  for (const asset of assets) {
    const entry = proven.get(asset);
    const nonce = entry?.nonce ?? (proofKey && (yield* nonceOf(proofKey, asset)));
    demand(nonce !== null, "the credential is missing");
    parts.push(yield* tagOf(nonce, asset, from.account), uint(16, parseAmount(entry?.balance ?? "0")));
  }
  return yield* hash(concat(parts));
}

/** For a caller that has already put the lines through `list`, and hashed them into `linesDigest`. */
export function* checkStatement(
  trust: Trust,
  statement: Fields,
  list: ChangeList,
  linesDigest: Uint8Array,
  openingTrust: Trust = trust,
): Steps<CheckedStatement> {
  const fields = asObject(statement, "the statement", FIELDS);
  demand(fields.version === 1, "the statement's version is not 1");
  asList(fields.changes, "changes");
  const to = yield* verifyEnd(trust, fields, "closing");
  const from = yield* verifyEnd(openingTrust, fields, "opening");
  const { fromMs, toMs } = checkedPeriod(fields, from.header, to.header, list);
  demandLinesLead(from, to, list);
  const assets = asList(fields.assets, "assets").map((name) => parseAsset(asString(name, "an asset")));
  const scope = yield* scopeOf(assets, fields.credential, from, to);

  const times = [uint(8, fromMs ?? 0), uint(8, toMs ?? 0)];
  const subject = yield* hash(from.header.hash, to.header.hash, ...times, scope, linesDigest);
  const signers = new Map<string, Signer>();
  const signatures = asList(fields.signatures, "signatures").map((value) => asBytes(value, "a signature"));
  for (const signer of yield* inTurn(signatures, (bytes) => signerOf(bytes, subject, trust, to))) {
    if (signer) signers.set(`${KINDS.indexOf(signer.kind)}${signer.name}`, signer);
  }
  demand(signers.size > 0, "nobody whom the trust file believes has signed the list of changes", "untrusted");
  return {
    ...{ account: from.account, fromMs, toMs, from, to, assets, changeCount: list.count },
    allAssets: yield* isAssetList(assets, to.header),
    opening: listed(from.entries),
    closing: listed(to.entries),
    signers: [...signers].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, signer]) => signer),
  };
}

/**
 * Checks an account's statement, given as JSON text or as a parsed object.
 * @param openingTrust Judges only the opening receipt, which may be from before a change of keys.
 */
export function* verifyStatement(trust: Trust, json: unknown, openingTrust?: Trust): Steps<VerifiedStatement> {
  const fields = asObject(typeof json === "string" ? parseJson(json) : json, "the statement");
  const list = new ChangeList();
  const lines = asList(fields.changes, "changes").map((line) => list.push(line));
  const linesDigest = yield* hash(concat(lines.map(({ bytes }) => bytes)));
  const checked = yield* checkStatement(trust, fields, list, linesDigest, openingTrust);
  return { ...checked, changes: lines.map(({ change }) => change) };
}

export interface StatementParts {
  account: string;
  /** In the order of the tags that were asked for. */
  assets: readonly string[];
  /** Bytes or hex. It goes into the statement only if the receipts leave some of `assets` out. */
  credential: Uint8Array | string;
  /** What `POST /v1/changes` gave, parsed. */
  answer: unknown;
  /** Joint receipts, parsed. */
  openingReceipt: unknown;
  closingReceipt: unknown;
}

/** Puts together what a proof server gave. It checks nothing. */
export function assembleStatement(parts: StatementParts): Fields {
  const { account, assets, credential, openingReceipt, closingReceipt } = parts;
  const answer = asObject(parts.answer, "the answer");
  const entriesOf = (receipt: unknown) => asList(asObject(receipt, "a receipt").entries, "entries") as Balance[];
  const credentialHex = typeof credential === "string" ? credential : toHex(credential);
  return {
    version: 1,
    account,
    from_ms: answer.from_ms ?? null,
    to_ms: answer.to_ms ?? null,
    assets,
    opening: listed(entriesOf(openingReceipt)),
    changes: answer.changes,
    closing: listed(entriesOf(closingReceipt)),
    opening_receipt: openingReceipt,
    closing_receipt: closingReceipt,
    credential: entriesOf(openingReceipt).length < assets.length ? credentialHex : null,
    signatures: [answer.signature],
  };
}

/** The text of a file, with every number exact. */
export function formatStatement(statement: object): string {
  return `${formatJson(statement)}\n`;
}
