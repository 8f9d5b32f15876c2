import { toHex } from "../verifier/bytes.js";
import { Refusal } from "../verifier/refusal.js";
import { parseTrust, type Trust } from "../verifier/trust.js";
import { html, note, quoted, type Child } from "./dom.js";
import { Failure } from "./failure.js";
import { count, requirement } from "./words.js";

export interface TrustFile {
  trust: Trust;
  text: string;
  /** Whether the user chose it. Otherwise it came from the server that served this page. */
  isOwn: boolean;
  /** The file's name, or the server's. */
  source: string;
}

export function readTrustFile(text: string, source: string, isOwn: boolean): TrustFile {
  try {
    return { trust: parseTrust(text), text, source, isOwn };
  } catch (error) {
    throw error instanceof Refusal ? new Failure(isOwn ? "bad trust file" : "bad answer", error.message) : error;
  }
}

export function demandsNoAuditor(trust: Trust): boolean {
  return trust.require.every(({ atLeast }) => atLeast === 0n);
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
  const { trust, source, isOwn } = file;
  const auditors = count(new Set(trust.auditors.map(({ name }) => name)).size, "auditor");
  const demands = trust.require.flatMap((each, index) => [index === 0 ? "at least " : ", and ", ...requirement(each)]);
  const whose = isOwn
    ? note(
        isServed ? "caution" : "good",
        html("b", {}, "Your own trust file is in use: "),
        quoted(source),
        isServed ? ". The page itself still came from the exchange." : ".",
      )
    : note(
        "caution",
        html("b", {}, "The exchange's trust file is in use"),
        `. It came from ${source} with this page, and both are only as honest as the exchange.`,
      );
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
