import { toHex } from "../verifier/bytes.js";
import { Refusal } from "../verifier/refusal.js";
import { parseTrust, type Trust } from "../verifier/trust.js";
import { html, note, quoted, type Child } from "./dom.js";
import { Failure } from "./failure.js";
import { count, requirement } from "./words.js";

export interface TrustFile {
  trust: Trust;
  text: string;
  /** The user chose it, or it was among the receipts, or it came from the server that served this page. */
  origin: "chosen" | "enclosed" | "served";
  /** The file's name, or the server's. */
  source: string;
}

export function readTrustFile(text: string, source: string, origin: TrustFile["origin"]): TrustFile {
  try {
    return { trust: parseTrust(text), text, source, origin };
  } catch (error) {
    const cause = origin === "served" ? "bad answer" : "bad trust file";
    throw error instanceof Refusal ? new Failure(cause, error.message) : error;
  }
}

export function demandsNoAuditor(trust: Trust): boolean {
  return trust.require.every(({ atLeast }) => atLeast === 0n);
}

export function enclosedNote(name: string): HTMLElement {
  return note(
    "caution",
    html("b", {}, "A trust file that came with a receipt is in use: "),
    quoted(name),
    ". Whoever made it can make any receipt pass, so rely on it only if you know where it is from.",
  );
}

export function unusedNote(name: string): HTMLElement {
  return note(
    "caution",
    quoted(name),
    " is a trust file, not a receipt, and was not used. If you trust it, give it to “Choose your own trust file”.",
  );
}

export function trustView(file: TrustFile | "faulty" | null, isServed: boolean): Child[] {
  if (file === null || file === "faulty") {
    const next =
      file === null && isServed
        ? "The exchange's will be used unless you choose your own."
        : "Get it from an auditor or regulator.";
    return [
      note(
        "quiet",
        html("b", {}, "No trust file yet."),
        ` It lists the exchange's keys and the auditors who must cosign. ${next}`,
      ),
    ];
  }
  const { trust, source, origin } = file;
  const auditors = count(new Set(trust.auditors.map(({ name }) => name)).size, "auditor");
  const demands = trust.require.flatMap((each, index) => [index === 0 ? "at least " : ", and ", ...requirement(each)]);
  const whose = {
    chosen: note(
      isServed ? "caution" : "good",
      html("b", {}, "Your own trust file is in use: "),
      quoted(source),
      isServed ? ". The page itself still came from the exchange." : ".",
    ),
    enclosed: enclosedNote(source),
    served: note(
      "caution",
      html("b", {}, "The exchange's trust file is in use"),
      `. It came from ${source} with this page, and both are only as honest as the exchange.`,
    ),
  }[origin];
  return [
    whose,
    html(
      "p",
      { class: "aside" },
      "It is for ledger ",
      html("code", {}, toHex(trust.ledger).slice(0, 16)),
      `, lists ${auditors}, and demands `,
      ...(demandsNoAuditor(trust) ? ["none"] : demands),
      ".",
    ),
  ];
}
