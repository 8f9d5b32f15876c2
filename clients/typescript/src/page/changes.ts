// What has changed in a period: a chart, a table, and the statement to save.
import { formatAmount, parseAmount } from "../verifier/amount.js";
import { owedAsset } from "../verifier/debt.js";
import type { Change } from "../verifier/changes.js";
import type { Signer } from "../verifier/list-signature.js";
import { formatStatement, type VerifiedStatement } from "../verifier/statement.js";
import { chart } from "./chart.js";
import { button, card, download, html, note, quoted, type Child } from "./dom.js";
import { earlierFileOffer } from "./earlier-trust.js";
import { failureNote, progress, type Retries } from "./notices.js";
import type { Statement } from "./statement.js";
import { amount, assetName, count, moment, shortMoment } from "./words.js";

const FIRST_ROWS = 20;
const MORE_ROWS = 500;

interface Line extends Change {
  difference: bigint;
}

function linesOf({ opening, changes }: VerifiedStatement): Line[] {
  const balances = new Map(opening.map(({ asset, balance }) => [asset, balance]));
  return changes.map((change) => {
    const difference = parseAmount(change.balance) - parseAmount(balances.get(change.asset) ?? "0");
    balances.set(change.asset, change.balance);
    return { ...change, difference };
  });
}

function row({ batch, timeMs, asset, balance, difference }: Line, retries: Retries | null): HTMLElement {
  const time = shortMoment(timeMs);
  const isGain = difference > 0n;
  const prove = () => {
    retries?.atBatch(batch);
  };
  return html(
    "tr",
    {},
    html("td", { title: `Batch ${batch}` }, retries ? button(time, "link", prove) : time),
    html("td", {}, assetName(asset)),
    html(
      "td",
      { class: isGain && owedAsset(asset) === null ? "gain" : "" },
      isGain ? "+" : "−",
      amount(formatAmount(isGain ? difference : -difference)),
    ),
    html("td", {}, amount(balance)),
  );
}

function table(lines: Line[], retries: Retries | null): Child[] {
  const body = html("tbody", {});
  const extend = (rows: number) => {
    body.append(...lines.slice(body.rows.length, body.rows.length + rows).map((line) => row(line, retries)));
    more.hidden = body.rows.length === lines.length;
  };
  const more = button("Show later changes", "plain", () => {
    extend(MORE_ROWS);
  });
  extend(FIRST_ROWS);
  const titles = ["Time", "Asset", "Change", "Balance"].map((title) => html("th", { scope: "col" }, title));
  return [html("table", { class: "lines" }, html("thead", {}, html("tr", {}, ...titles)), body), more];
}

function charts({ opening, changes }: VerifiedStatement, startMs: bigint, endMs: bigint): Child[] {
  const assets = [...new Set(changes.map(({ asset }) => asset))].sort();
  const picker = html("select", {}, ...assets.map((asset) => html("option", {}, asset)));
  const frame = html("div", {});
  const draw = () => {
    const isPicked = ({ asset }: { asset: string }) => asset === picker.value;
    const first = { timeMs: startMs, balance: opening.find(isPicked)?.balance ?? "0" };
    frame.replaceChildren(chart(picker.value, [first, ...changes.filter(isPicked)], endMs));
  };
  picker.addEventListener("change", draw);
  draw();
  return [assets.length > 1 ? html("label", { class: "picker" }, "Chart of", picker) : null, frame];
}

function signerName({ kind, name }: Signer): Child {
  if (kind === "auditor") return quoted(name);
  return kind === "exchange" ? "the exchange" : "a server of the exchange";
}

/** `retries` is null for a file. */
function listing(statement: VerifiedStatement, retries: Retries | null): Child[] {
  const { from, to, changes, signers } = statement;
  const startMs = statement.fromMs ?? from.header.timeMs;
  const endMs = statement.toMs ?? to.header.timeMs;
  const names = signers.flatMap((signer, index) => [index === 0 ? null : " and ", signerName(signer)]);
  const scope = statement.allAssets ? "any asset" : statement.assets.join(", ");
  return [
    html(
      "p",
      {},
      html("b", {}, changes.length === 0 ? "No change" : count(changes.length, "change")),
      " in ",
      quoted(scope),
      ` from ${moment(startMs)} to ${moment(endMs)}.`,
    ),
    statement.toMs === null && to.stale
      ? note("caution", "The server was stale, so there may be later changes.")
      : null,
    ...(changes.length === 0 ? [] : [...charts(statement, startMs, endMs), ...table(linesOf(statement), retries)]),
    html(
      "p",
      { class: "aside" },
      "The balances at both ends are proved. That the list between them is right and whole is the signed word of ",
      ...names,
      retries && changes.length > 0 ? ". Press a line's time to have it proved too." : ".",
    ),
  ];
}

function saving({ verified: { from, to }, file }: Statement): Child[] {
  const hasKey = [...from.entries, ...to.entries].some(({ balance }) => balance === null);
  const save = () => {
    download(
      `statement-${from.header.batch}-${to.header.batch}${hasKey ? "-with-key" : ""}.json`,
      formatStatement(file),
    );
  };
  if (!hasKey) return [button("Save statement", "primary", save)];
  return [
    note(
      "caution",
      "An asset has no balance at one end, so the statement must carry your proof key. Whoever gets that file can see all your balances, now and later.",
    ),
    button("Save statement with proof key", "plain", save),
  ];
}

function trustFileOffers({ trustFiles: [opening, closing] }: Statement): Child[] {
  const ofClosing = earlierFileOffer(closing, "Save the statement's trust file");
  if (opening.text === closing.text) return ofClosing;
  return [
    ...ofClosing,
    ...earlierFileOffer(opening, "Save its opening's trust file"),
    html(
      "p",
      { class: "aside" },
      "To check the saved statement, give that file to rootbook verify as --opening-trust.",
    ),
  ];
}

export function savedChangesCard(statement: VerifiedStatement): HTMLElement {
  return card("changes", "What changed", ...listing(statement, null));
}

/** The balances are already shown and proved, so this card fills, or fails, by itself. */
export function changesCard(
  fetch: () => Promise<Statement>,
  start: "at once" | "on request",
  retries: Retries,
): HTMLElement {
  const body = html("div", { class: "prose", "aria-live": "polite" });
  const show = (...children: Child[]) => {
    body.replaceChildren(...children.filter((child) => child !== null));
  };
  const load = () => {
    show(progress("Fetching and checking the changes…"));
    fetch().then(
      (statement) => {
        show(...listing(statement.verified, retries), ...saving(statement), ...trustFileOffers(statement));
      },
      (error: unknown) => {
        show(failureNote(error), button("Ask for the changes again", "plain", load));
      },
    );
  };
  if (start === "at once") load();
  else show(button("List the changes", "plain", load));
  return card("changes", "What has changed since", body);
}
