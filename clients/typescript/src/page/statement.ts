// Asks what has changed since a batch, and makes a statement of it.
import { asObject, asU64, parseJson } from "../verifier/json.js";
import { assembleStatement, verifyStatement, type VerifiedStatement } from "../verifier/statement.js";
import { runInBrowser } from "../verifier/webcrypto.js";
import type { Link } from "./link.js";
import { fetchProvenAt } from "./moment.js";
import { retried, type Refusals } from "./network.js";
import { asJoint } from "./receipts.js";
import { askAboutTags, entriesOf, fetchProven, type Fetched } from "./server.js";
import type { TrustFile } from "./trust-file.js";

const OF_A_PERIOD: Refusals = { 404: "no checks", 410: "broken period", 413: "long period" };

export interface Statement {
  verified: VerifiedStatement;
  file: object;
  /** Those that passed its two ends. */
  trustFiles: [opening: TrustFile, closing: TrustFile];
}

/** From `opening`, which is at the link's time or batch, up to its `until` or else to now. */
export async function fetchStatement(link: Link, trustFile: TrustFile, opening: Fetched): Promise<Statement> {
  const { account, assets, at, until } = link;
  // First, since only this call says why a time has no batch.
  const dated = until === null ? null : await fetchProvenAt(link, trustFile, until);
  const tags = (await entriesOf(link)).map(({ tag }) => tag);
  const times = { from_ms: at, to_ms: until };
  const body = { tags, ...times, from_batch: at === null ? opening.proven.header.batch : null };
  const text = await retried(() => askAboutTags(link, "v1/changes", OF_A_PERIOD, body));
  const answer = asObject(parseJson(text), "the answer");
  const closing = dated ?? (await fetchProven({ ...link, batch: asU64(answer.to_batch, "to_batch") }, trustFile));
  const file = assembleStatement({
    account,
    assets,
    // The receipts have every asset, so it stays out of the file.
    credential: "",
    // The signature must be for the times that were asked about, whatever the answer says of them.
    answer: { ...answer, ...times },
    openingReceipt: asJoint(opening.receipt),
    closingReceipt: asJoint(closing.receipt),
  });
  const verified = await runInBrowser(verifyStatement(closing.trustFile.trust, file, opening.trustFile.trust));
  return { file, verified, trustFiles: [opening.trustFile, closing.trustFile] };
}
