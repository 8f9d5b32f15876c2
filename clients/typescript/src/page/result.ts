import { toHex } from "../verifier/bytes.js";
import { owedAsset } from "../verifier/debt.js";
import { formatJson } from "../verifier/json.js";
import type { Proven, ProvenEntry } from "../verifier/receipt.js";
import type { VerifiedStatement } from "../verifier/statement.js";
import { auditorsCard } from "./auditors.js";
import { changesCard, savedChangesCard } from "./changes.js";
import { button, byId, card, download, html, note, quoted, verdict, type Child } from "./dom.js";
import { earlierFileOffer } from "./earlier-trust.js";
import { SUSPECT_AGE_MS, type Settled } from "./moment.js";
import type { Retries } from "./notices.js";
import { pathCard } from "./path.js";
import { balancesOnly, type Receipt } from "./receipts.js";
import type { Statement } from "./statement.js";
import { demandsNoAuditor, doubtNote, type TrustFile } from "./trust-file.js";
import { amount, assetName, count, duration, moment } from "./words.js";

const AGE_CHECK_MS = 1_000;
const NEWEST_FILE = "get the newest trust file from an auditor or regulator: yours may ask for auditors who have left.";
const FEW_ROWS = 12;
const TRUST_FILES = {
  chosen: "your own trust file",
  unconfirmed: "a trust file that you have not confirmed",
  served: "the exchange's trust file",
  earlier: "the exchange's trust file",
};

export interface Result {
  proven: Proven;
  receipt: Receipt;
  trustFile: TrustFile;
  /** What was checked: the newest batch, one that the link names, or a saved receipt. */
  subject: "newest" | "named" | "file";
  /** How many later batches the server has, which auditors have not cosigned. */
  behind?: bigint;
  /** If the batch was asked for by a time. */
  settled?: Settled;
  /** If it was asked for at all. */
  fetchChanges?: () => Promise<Statement>;
  /** If the file is a statement. Then `proven` is its closing receipt. */
  statement?: VerifiedStatement;
  /** It was fresh when it was checked, and has been left open since. */
  hasAged?: true;
}

function balanceRow({ asset, balance }: ProvenEntry): HTMLElement {
  const isDebt = owedAsset(asset) !== null;
  const none = html("span", { class: "none" }, isDebt ? "No debt" : "No balance");
  const value = balance === null ? [none] : [isDebt ? html("span", { class: "debt" }, "Owes ") : null, amount(balance)];
  return html("tr", {}, html("th", { scope: "row" }, assetName(asset)), html("td", {}, ...value));
}

function balanceTable({ entries }: Proven): Child[] {
  const table = (rows: ProvenEntry[]) =>
    html("table", { class: "balances", "aria-label": "Balances" }, html("tbody", {}, ...rows.map(balanceRow)));
  const sorted = [...entries].sort((a, b) => Number(a.balance === null) - Number(b.balance === null));
  const rest = sorted.slice(FEW_ROWS);
  if (rest.length === 0) return [table(sorted)];
  const held = count(rest.filter(({ balance }) => balance !== null).length, "has a balance", "have a balance");
  return [
    table(sorted.slice(0, FEW_ROWS)),
    html("details", {}, html("summary", {}, `${count(rest.length, "more asset")}, of which ${held}`), table(rest)),
  ];
}

/** A server can lie about `stale`, but not about the signed time, so that is held against this device's clock. */
function freshness(result: Result): { text: string; isDoubtful: boolean } {
  const { proven, subject, hasAged, settled, statement, behind, trustFile } = result;
  const ageMs = Date.now() - Number(proven.header.timeMs);
  const doubt = (text: string) => ({ text, isDoubtful: true });
  const calm = (text: string) => ({ text, isDoubtful: false });
  if (hasAged)
    return doubt(
      `This batch was current when you checked, but is now over ${duration(SUSPECT_AGE_MS)} old. Check again for the newest.`,
    );
  if (ageMs < -SUSPECT_AGE_MS)
    return doubt(
      `This batch is dated ${duration(-ageMs)} in the future. Either this device's clock is wrong, or the exchange's is.`,
    );
  const age = `${duration(Math.max(0, ageMs))} old`;
  if (subject === "file")
    return calm(
      `This ${statement ? "statement" : "receipt"} is ${age}, and says nothing of later changes.${proven.stale ? " The server was stale when it was made, so newer batches may already have existed." : ""}`,
    );
  if (settled)
    return calm(
      `This is the last batch that closed before that time. The next, which auditors have cosigned too, closed on ${moment(settled.next.timeMs)}.`,
    );
  if (subject === "named")
    return calm(`The link asked for this batch, which was ${age} when checked. There may be newer ones.`);
  // From 100 on it may be a served pin, after which the auditors have cosigned more.
  if (behind)
    return doubt(
      `This is the newest cosigned batch at hand, and it is ${age}. ${behind < 100 ? count(Number(behind), "later batch is", "later batches are") : "The latest are"} still waiting for the auditors, so recent trades may be missing. Check again in a minute, and if it lasts, ${trustFile.origin === "chosen" ? NEWEST_FILE : "ask them why."}`,
    );
  if (proven.stale)
    return doubt(
      `This answer is stale: the server could not confirm that its batch, ${age}, is the newest. Recent trades may be missing, so check again in a minute.`,
    );
  if (ageMs > SUSPECT_AGE_MS)
    return doubt(
      `The server calls this batch current, but it is ${age}. If you have traded since, ask the exchange why its books are behind.`,
    );
  return calm(`Up to date, says the server. It was ${age} when checked.`);
}

function whatIsHeld({ entries }: Proven): { words: string; isPlural: boolean } | null {
  const held = entries.filter(({ balance }) => balance !== null);
  const debts = held.filter(({ asset }) => owedAsset(asset) !== null).length;
  const named = (word: string, number: number) => (number === 0 ? [] : [number === 1 ? word : `${word}s`]);
  const words = [...named("balance", held.length - debts), ...named("debt", debts)].join(" and ");
  return held.length === 0 ? null : { words, isPlural: held.length > 1 };
}

function finding({ proven, subject, settled, statement }: Result): string {
  if (subject === "file") return statement ? "This statement is genuine" : "This receipt is genuine";
  const held = whatIsHeld(proven);
  const [now, then] = held
    ? [
        `Your ${held.words} ${held.isPlural ? "are" : "is"} in the books`,
        `Your ${held.words} ${held.isPlural ? "were" : "was"} in the books`,
      ]
    : ["The books show no balance", "The books showed no balance"];
  if (subject === "newest") return now;
  // A batch that closed at a time is not in the books as of that time.
  return settled ? `${then} as of ${moment(settled.timeMs)}` : `${then} just after ${moment(proven.header.timeMs)}`;
}

function dateOfFile({ proven, statement }: Result): string {
  if (!statement) return `Just after ${moment(proven.header.timeMs)}`;
  const { fromMs, from, toMs, to } = statement;
  return `For ${moment(fromMs ?? from.header.timeMs)} to ${moment(toMs ?? to.header.timeMs)}. It closes with:`;
}

function holdsProofKey({ proven, receipt, statement }: Result): boolean {
  const entries = [...proven.entries, ...(statement?.from.entries ?? [])];
  return typeof receipt.credential === "string" || entries.some(({ balance }) => balance === null);
}

function scope({ subject, statement }: Result): string {
  if (subject !== "file")
    return "Only the assets listed here were checked, and only you can tell whether this is what you are owed. If it is not, save the receipt and take it to the exchange or its regulator.";
  const rest = statement?.allAssets
    ? "The statement's signers say that it held no other asset."
    : "It may hold other assets too.";
  return `Make sure that this is the account you expected. ${rest}`;
}

/** `retries` is null for a file. */
export function summaryCard(result: Result, retries: Retries | null): HTMLElement {
  const { proven, trustFile, subject } = result;
  const { account, entries, header, cosigners } = proven;
  const held = entries.filter(({ balance }) => balance !== null).length;
  const { text, isDoubtful } = freshness(result);
  const isUnaudited = demandsNoAuditor(trustFile.trust);
  const trustDoubt = doubtNote(trustFile);
  const title = finding(result) + (isDoubtful ? ", but may be out of date" : "");
  const fact = (name: string, ...value: Child[]) => html("div", {}, html("dt", {}, name), html("dd", {}, ...value));
  return html(
    "section",
    { id: "summary", class: "card" },
    verdict(
      isDoubtful || isUnaudited || trustDoubt ? "caution" : held === 0 || subject === "named" ? "quiet" : "good",
      title,
      `Signed by the exchange, cosigned by ${count(cosigners, "auditor")}, and checked on this device against ${TRUST_FILES[trustFile.origin]}.`,
    ),
    isDoubtful ? note("caution", text) : null,
    subject === "named" && proven.stale
      ? note(
          "caution",
          "The server is stale: it is behind the ledger, cut off from it or halted. The proof holds for this batch all the same.",
        )
      : null,
    trustDoubt,
    isUnaudited
      ? note("caution", "The trust file demands no auditor, so the exchange's word alone is enough to pass.")
      : null,
    html("p", { class: "account" }, "Account ", html("b", {}, quoted(account))),
    subject === "file" ? html("p", {}, dateOfFile(result)) : null,
    ...balanceTable(proven),
    entries.some(({ asset, balance }) => balance !== null && owedAsset(asset) !== null)
      ? note("caution", "A debt is what the books say that this account owes the exchange.")
      : null,
    entries.every(({ asset, balance }) => balance !== null || owedAsset(asset) !== null)
      ? null
      : note(
          "caution",
          "Check the spelling of each asset with no balance. A code that is misspelt, or cut short in a link, has none either.",
        ),
    subject === "file" && holdsProofKey(result)
      ? note(
          "caution",
          "This file holds the account's proof key. Whoever gets it can see all the balances, now and later.",
        )
      : null,
    html("p", { class: "aside" }, scope(result)),
    html(
      "dl",
      {},
      fact("Batch", `${header.batch}`),
      fact("Time", moment(header.timeMs)),
      isDoubtful ? null : fact("Freshness", text, html("span", { class: "checked" })),
      fact("Root", html("code", { class: "root" }, toHex(header.postRoot))),
    ),
    retries &&
      html(
        "div",
        { class: "actions" },
        subject === "named"
          ? button("Check the newest batch", "plain", retries.newest)
          : button("Check again", "plain", retries.again),
        button(subject === "named" ? "Pick another time" : "Pick an earlier time", "plain", () => {
          byId("at", HTMLInputElement).focus();
        }),
      ),
  );
}

function receiptCard({ proven, receipt, trustFile }: Result): HTMLElement {
  const { entries, header } = proven;
  const absences = entries.filter(({ balance }) => balance === null).length;
  const saver = (suffix: string, make: () => Receipt) => () => {
    download(`receipt-${header.batch}${suffix}.json`, `${formatJson(make())}\n`);
  };
  const hasBalances = absences < entries.length;
  const saveBalances = button(
    "Save receipt",
    "primary",
    saver("", () => balancesOnly(proven, receipt)),
  );
  const saveWhole = button(
    "Save receipt with proof key",
    hasBalances ? "plain" : "primary",
    saver("-with-key", () => receipt),
  );
  return card(
    "receipt",
    "Keep the proof",
    html(
      "p",
      {},
      "A receipt and the trust file prove this to anyone, offline and for ever.",
      hasBalances ? " Whoever you show it to can also follow these balances from now on." : null,
    ),
    hasBalances ? saveBalances : null,
    ...(absences === 0
      ? []
      : [
          note(
            "caution",
            "To prove “No balance”, a receipt must carry your proof key. Whoever gets that file can see all your balances, now and later.",
          ),
          saveWhole,
        ]),
    ...earlierFileOffer(trustFile, "Save the receipt's trust file"),
  );
}

/** Polls the clock, since one long timer would stand still while the device sleeps. */
function ageingSummary(result: Result, retries: Retries | null): HTMLElement {
  const isFresh = result.subject === "newest" && !freshness(result).isDoubtful;
  const summary = summaryCard(result, retries);
  if (!isFresh) return summary;
  const checkedMs = Date.now();
  const timer = setInterval(() => {
    summary.querySelector(".checked")?.replaceChildren(` That was ${duration(Date.now() - checkedMs)} ago.`);
    if (summary.isConnected && Date.now() - Number(result.proven.header.timeMs) <= SUSPECT_AGE_MS) return;
    clearInterval(timer);
    summary.replaceWith(summaryCard({ ...result, hasAged: true }, retries));
  }, AGE_CHECK_MS);
  return summary;
}

export function resultView(result: Result, retries: Retries | null): HTMLElement {
  const { proven, trustFile, subject, settled, fetchChanges, statement } = result;
  const receipt = subject === "file" ? null : receiptCard(result);
  return html(
    "div",
    { class: "result" },
    ageingSummary(result, retries),
    statement ? savedChangesCard(statement) : null,
    // A link to one batch may be sent to every user at once, and few of them want the list.
    fetchChanges && retries ? changesCard(fetchChanges, settled ? "at once" : "on request", retries) : null,
    pathCard(proven),
    auditorsCard(proven, trustFile.trust),
    receipt,
  );
}
