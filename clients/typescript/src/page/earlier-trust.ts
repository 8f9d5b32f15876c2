// Each batch is judged by the trust file of its own time.
import { TooFewCosigners } from "../verifier/attested.js";
import { toHex } from "../verifier/bytes.js";
import { formatJson } from "../verifier/json.js";
import { FROM_BATCH, type LedgerKey, type Requirement, type Trust, type TrustedKey } from "../verifier/trust.js";
import { button, download, note, type Child } from "./dom.js";
import { Failure } from "./failure.js";
import { isFromServer, type TrustFile } from "./trust-file.js";

/** A group that records the batches for which an earlier file counted an auditor, and what that file required. */
export const EARLIER_TERM = /^counted-(\d{1,19})-to-(\d{1,19})-toward-((?:\d{1,9}(?:-open)?(?:-of-[^,]*)?(?:,|$))*)$/;
/** Earlier files that end by then have the auditor in that group. */
export const LEFT_GROUP = /^left-after-(\d{1,19})-group-([^]*)$/;
const WITH_RETIRED_KEYS = "trust-with-retired-keys.json";
const REQUIREMENT = /(\d+)(-open)?(?:-of-([^,]*))?/g;

interface Term {
  first: bigint;
  last: bigint;
  /** Such as `2,1-open,1-of-regulators`. */
  demand: string;
}

function termsIn(groups: string[]): Term[] {
  return groups.flatMap((group) => {
    const [, first, last, demand = ""] = EARLIER_TERM.exec(group) ?? [];
    return first && last ? [{ first: BigInt(first), last: BigInt(last), demand }] : [];
  });
}

function requirementsIn(demand: string): Requirement[] {
  return [...demand.matchAll(REQUIREMENT)].map(([, count = "", open, group]) => ({
    atLeast: BigInt(count),
    open: open !== undefined,
    group: group?.replaceAll("%2C", ",").replaceAll("%25", "%") ?? null,
  }));
}

/** Each once. */
function termsReaching({ auditors }: Trust, batch: bigint): Term[] {
  const terms = termsIn(auditors.flatMap(({ groups }) => groups)).filter(({ last }) => last >= batch);
  return [...new Map(terms.map((term) => [`${term.last} ${term.demand}`, term])).values()];
}

function changed(file: TrustFile, changes: Partial<Trust>, saveAs: string): TrustFile {
  const trust = { ...file.trust, ...changes };
  const keyOf = ({ key, lastBatch }: TrustedKey) => ({ key: toHex(key), last_batch: lastBatch });
  const fields = {
    version: 1,
    ledger: toHex(trust.ledger),
    ledger_keys: trust.ledgerKeys.map((each) => ({ ...keyOf(each), certifies: each.certifies })),
    auditors: trust.auditors.map((each) => ({ name: each.name, ...keyOf(each), form: each.form, groups: each.groups })),
    require: trust.require.map(({ atLeast, open, group }) => ({ at_least: atLeast, open, group })),
  };
  return { ...file, trust, text: `${formatJson(fields)}\n`, saveAs };
}

function onTerms(file: TrustFile, { last, demand }: Term): TrustFile {
  const auditors = file.trust.auditors.flatMap((auditor) => {
    const own = termsIn(auditor.groups).find((term) => term.last === last && term.demand === demand);
    if (!own) return [];
    const left = auditor.groups.flatMap((mark) => {
      const [, until, group = ""] = LEFT_GROUP.exec(mark) ?? [];
      return until && BigInt(until) >= last && !auditor.groups.includes(group) ? [group] : [];
    });
    const groups = [...auditor.groups.filter((group) => !FROM_BATCH.test(group)), ...left, `from-batch-${own.first}`];
    const { lastBatch } = auditor;
    return [{ ...auditor, groups, lastBatch: lastBatch !== null && lastBatch < last ? lastBatch : last }];
  });
  return changed(file, { auditors, require: requirementsIn(demand) }, `up-to-batch-${last}.json`);
}

export function isRetired({ lastBatch }: LedgerKey): boolean {
  return lastBatch !== null && lastBatch > 0n;
}

/** Which file passes a batch that a retired key signed. */
export function fileBeforeKeyChange(batch: bigint): string {
  return `You need the trust file that you saved with it, trust.json or ${WITH_RETIRED_KEYS}. Otherwise ask the exchange or an auditor for earlier-trust/, and take the up-to-batch-N.json with the lowest N that is ${batch} or more.`;
}

/** `file`, and those of `keys` that signed once and are not stolen. Null if there are none. */
export function withRetiredKeys(file: TrustFile, keys: LedgerKey[]): TrustFile | null {
  const listed = new Set(file.trust.ledgerKeys.map(({ key }) => toHex(key)));
  // Only a list of the file's own age knows which are stolen.
  if (keys.filter((key) => !isRetired(key)).length !== listed.size) return null;
  const retired = keys.filter((each) => isRetired(each) && each.certifies && !listed.has(toHex(each.key)));
  const ledgerKeys = [...retired, ...file.trust.ledgerKeys];
  return retired.length === 0 ? null : changed(file, { ledgerKeys }, WITH_RETIRED_KEYS);
}

/** For when there is no more waiting for late auditors. */
export function blameOutdated(file: TrustFile, error: unknown): unknown {
  const mayBeOutdated = error instanceof TooFewCosigners && error.hasStrangersEnough && !isFromServer(file);
  return mayBeOutdated ? new Failure("outdated trust file", error.message) : error;
}

/** Auditors have not refused a batch that the user's own file is too old or too new for. */
function blameAge(file: TrustFile, batch: bigint, error: unknown): unknown {
  if (!(error instanceof TooFewCosigners) || isFromServer(file)) return error;
  const ends = file.trust.auditors.map(({ lastBatch }) => lastBatch ?? batch);
  const end = ends.reduce((latest, each) => (each > latest ? each : latest), 0n);
  if (ends.length > 0 && end < batch)
    return new Failure("old trust file", "", `It ends at batch ${end}, and this is about batch ${batch}.`);
  const [term] = termsReaching(file.trust, batch);
  return term ? new Failure("new trust file", "", `The file of its time is up-to-batch-${term.last}.json.`) : error;
}

/** Also gives the file that passed it. A file of the user's own stands for itself alone. */
export async function underFileOf<T>(
  batch: bigint,
  file: TrustFile,
  verify: (trust: Trust) => Promise<T>,
): Promise<[T, TrustFile]> {
  try {
    return [await verify(file.trust), file];
  } catch (error) {
    if (error instanceof TooFewCosigners && isFromServer(file))
      for (const earlier of termsReaching(file.trust, batch).map((term) => onTerms(file, term))) {
        const [outcome] = await Promise.allSettled([verify(earlier.trust)]);
        if (outcome.status === "fulfilled") return [outcome.value, earlier];
      }
    throw blameAge(file, batch, error);
  }
}

/** For evidence that today's trust.json does not pass. */
export function earlierFileOffer({ saveAs, text }: TrustFile, label: string): Child[] {
  if (saveAs === undefined) return [];
  return [
    note(
      "caution",
      `Keys or auditors have changed since, so this was checked against ${saveAs}. Today's trust.json does not pass it: keep that file too.`,
    ),
    button(label, "plain", () => {
      download(saveAs, text);
    }),
  ];
}
