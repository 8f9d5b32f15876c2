// One call for an app: it fetches what a link names, and verifies it as the user's page does.
import { causeOf, EXPLANATIONS, Failure, type Cause, type Explanation } from "../page/failure.js";
import { blameOutdated } from "../page/earlier-trust.js";
import { parseLink } from "../page/link.js";
import { fetchProvenAt, SUSPECT_AGE_MS } from "../page/moment.js";
import { fromAnyServer } from "../page/network.js";
import { fetchProven, type Fetched } from "../page/server.js";
import type { TrustFile } from "../page/trust-file.js";
import { equal, toHex } from "../verifier/bytes.js";
import { owedAsset } from "../verifier/debt.js";
import { formatJson } from "../verifier/json.js";
import { demand, Refusal } from "../verifier/refusal.js";
import type { Holding } from "../verifier/summary.js";
import type { Trust } from "../verifier/trust.js";
import { hasStrictEd25519, runInBrowser } from "../verifier/webcrypto.js";

export { parseTrust, type Trust } from "../verifier/trust.js";

/** The proof holds, under a root that is cosigned as the trust file demands. */
export interface Shown {
  /** `stale` if the link asks for the newest batch, and recent trades may be missing from this one. */
  state: "verified" | "stale";
  account: string;
  /** In the link's order, with null for no balance. */
  balances: Holding[];
  /** What the user owes. `USDT.DEBT` is here as `USDT`, and not among the balances. */
  debts: Holding[];
  /** The names of those who cosigned, sorted. More may have since. */
  auditors: string[];
  batch: bigint;
  /** When the batch closed, in milliseconds since 1970. */
  timeMs: bigint;
  root: string;
  /** As JSON. If any entry is absent, it has the account's proof key. */
  receipt: string;
}

export interface NotShown {
  /** `unavailable` says nothing of the books, and may pass later. `refused` needs somebody to look. */
  state: "unavailable" | "refused";
  cause: Cause;
  /** In English, for the user. */
  message: string;
  detail: string;
}

/** `trust` must not come from the proof server. It rejects only on a fault of its own. */
export async function check(link: string, trust: Trust): Promise<Shown | NotShown> {
  const file: TrustFile = { trust, text: "", origin: "chosen", source: "the app" };
  try {
    return await fetchShown(link, file);
  } catch (error) {
    return notShown(blameOutdated(file, error));
  }
}

async function fetchShown(address: string, file: TrustFile): Promise<Shown> {
  if (!(await hasStrictEd25519())) throw new Failure("no ed25519");
  const link = await runInBrowser(parseLink(address.trim()));
  if (link.assets.length === 0) throw new Failure("bad link", "it names no asset");
  const { ledger } = link.credential.certificate;
  demand(equal(ledger, file.trust.ledger), "the link's key is for another ledger", "other ledger");
  const { proven, receipt } = await fromAnyServer<Fetched>(link, (next) =>
    next.at === null ? fetchProven(next, file) : fetchProvenAt(next, file, next.at),
  );
  const { account, entries, header, votes } = proven;
  // A server can lie about `stale`, but not about the signed time.
  const isDoubtful = proven.stale || Math.abs(Date.now() - Number(header.timeMs)) > SUSPECT_AGE_MS;
  return {
    state: isDoubtful && link.at === null && link.batch === null ? "stale" : "verified",
    account,
    balances: entries.flatMap(({ asset, balance }) => (owedAsset(asset) === null ? [{ asset, balance }] : [])),
    debts: entries.flatMap(({ asset, balance }) => {
      const owed = owedAsset(asset);
      return owed === null ? [] : [{ asset: owed, balance }];
    }),
    auditors: [...new Set(votes.map(({ auditor }) => auditor.name))].sort(),
    batch: header.batch,
    timeMs: header.timeMs,
    root: toHex(header.postRoot),
    receipt: formatJson(receipt),
  };
}

function notShown(error: unknown): NotShown {
  if (!(error instanceof Failure || error instanceof Refusal)) throw error;
  const cause = error instanceof Failure ? error.kind : causeOf(error.kind, "server");
  const { title, isPassing }: Explanation = EXPLANATIONS[cause];
  return { state: isPassing ? "unavailable" : "refused", cause, message: title, detail: error.message };
}
