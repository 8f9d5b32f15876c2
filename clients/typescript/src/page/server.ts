import { TooFewCosigners, verifyAttestedHeader } from "../verifier/attested.js";
import { toHex } from "../verifier/bytes.js";
import { nonceOf, tagOf } from "../verifier/commitment.js";
import { asBytes, asList, asObject, asU64, formatJson, parseJson } from "../verifier/json.js";
import { verifyReceipt, type Proven } from "../verifier/receipt.js";
import { demand } from "../verifier/refusal.js";
import { inTurn } from "../verifier/steps.js";
import type { Trust } from "../verifier/trust.js";
import { runInBrowser } from "../verifier/webcrypto.js";
import { underFileOf } from "./earlier-trust.js";
import { Failure } from "./failure.js";
import type { Link } from "./link.js";
import { ask, askPatiently, isRefusedWith, pause, retried, unlessSilent, type Refusals } from "./network.js";
import { entryFields, type Receipt } from "./receipts.js";
import type { TrustFile } from "./trust-file.js";

export const COSIGNATURE_WAIT_MS = 5_000;
/** How long one call may wait for cosignatures. Behind a load balancer, the next may reach a server that has them. */
const TURN_MS = 1_000;
/** For the newest root, after which the server gives the newest that is cosigned. Auditors usually take half of this. */
const NEWEST_WAIT_MS = 800;

const OF_A_BATCH: Refusals = { 404: "batch to come", 410: "batch gone", 413: "many assets" };

type Answer = Record<string, unknown>;

/** A receipt that has verified. */
export interface Fetched {
  receipt: Receipt;
  proven: Proven;
  /** The one that passed it. */
  trustFile: TrustFile;
  /** How many later batches the server says that it has, which auditors have not cosigned. */
  behind: bigint;
}

/** `link` is the one that waits for it, if there is an earlier file to fall back on. */
export function fetchTrustFile(server: URL, keys: "published" | "retired too", link: Link | null): Promise<string> {
  const path = keys === "published" ? "v1/trust" : "v1/trust?retired=true";
  const text = retried(() => askPatiently({ server }, path, {}));
  return link && link.others.length > 0 ? unlessSilent(server, text) : text;
}

/** Posts the link's tags, with its token if it has one. That is swapped for another if it is for other assets. */
export async function askAboutTags(link: Link, path: string, refusals: Refusals, fields: object): Promise<string> {
  const post = (to: string, body: object, more: Refusals) =>
    askPatiently(link, to, { 401: "expired link", ...more }, formatJson(body));
  const { token, assets } = link;
  if (token === null) return post(path, fields, refusals);
  try {
    return await post(path, { ...fields, token }, refusals);
  } catch (error) {
    if (!isRefusedWith([403], error)) throw error;
  }
  const answer = asObject(parseJson(await post("v1/tokens", { token, assets }, {})), "the answer");
  return post(path, { ...fields, token: toHex(asBytes(answer.token, "token")) }, { ...refusals, 403: "other token" });
}

async function askForCheck(link: Link, tags: string[], wait: string): Promise<string> {
  const { server, batch } = link;
  try {
    return await (batch === null
      ? askAboutTags(link, `v1/checks?catch_up=true&${wait}`, {}, { tags })
      : askAboutTags(link, `v1/checks?${wait}`, OF_A_BATCH, { tags, batch }));
  } catch (error) {
    if (!isRefusedWith([404], error)) throw error;
    // If the batch is there, then it is the route that was not found.
    if (batch !== null) await ask(new URL(`v1/roots/${batch}`, server), OF_A_BATCH);
    throw new Failure("no checks", `${server.host} has no POST /v1/checks`);
  }
}

/** A proof with its attested header. */
async function fetchCheck(link: Link, tags: string[], wait: string): Promise<Answer> {
  return asObject(parseJson(await retried(() => askForCheck(link, tags, wait))), "the answer");
}

function attestedOf({ header, handovers, cosignatures }: Answer): Answer {
  return { header, handovers, cosignatures };
}

/** The server knows nothing of the user's trust file, so its wait for cosigners is only a first guess. */
function leastCosigners(trust: Trust): number {
  return Math.min(trust.auditors.length, Math.max(0, ...trust.require.map(({ atLeast }) => Number(atLeast))));
}

export function waitFor(trust: Trust): string {
  return `cosigners=${leastCosigners(trust)}&wait_ms=${TURN_MS}`;
}

/** With no count, a server goes by the trust file that it serves. */
function waitForNewest({ trust, origin }: TrustFile): string {
  const count = origin === "served" ? "" : `&cosigners=${leastCosigners(trust)}`;
  return `cosigned=true${count}&wait_ms=${NEWEST_WAIT_MS}`;
}

/** Also gives the trust file that passes its header. */
async function fetchCosignedCheck(link: Link, tags: string[], file: TrustFile): Promise<[Answer, TrustFile]> {
  const wait = waitFor(file.trust);
  const firstWait = link.batch === null ? waitForNewest(file) : wait;
  let check = await fetchCheck(link, tags, firstWait);
  const deadline = performance.now() + COSIGNATURE_WAIT_MS;
  // Asking afresh each time would chase a root that is always newer than slow auditors.
  let keepsProof = true;
  const verify = (trust: Trust) => runInBrowser(verifyAttestedHeader(trust, attestedOf(check))).then(() => check);
  for (;;) {
    try {
      // A server must not pass off an old batch, with its lower demands, as the newest.
      return link.batch === null ? [await verify(file.trust), file] : await underFileOf(link.batch, file, verify);
    } catch (error) {
      if (!(error instanceof TooFewCosigners) || performance.now() > deadline) throw error;
    }
    await pause();
    if (!keepsProof) {
      check = await fetchCheck(link, tags, firstWait);
      continue;
    }
    try {
      const root = await ask(new URL(`v1/roots/${asU64(check.batch, "batch")}?${wait}`, link.server), OF_A_BATCH);
      check = { ...check, ...attestedOf(asObject(parseJson(root), "the answer")) };
    } catch (error) {
      // Another server has answered, which is far ahead of the first, or behind it.
      if (isRefusedWith([410], error)) keepsProof = false;
      else if (!isRefusedWith([404, 502, 503], error)) throw error;
    }
  }
}

/** Only tags are sent, and the proof key cannot be found from them. */
export function entriesOf({
  account,
  credential,
  assets,
}: Link): Promise<{ asset: string; nonce: string; tag: string }[]> {
  return runInBrowser(
    inTurn(assets, function* (asset) {
      const nonce = yield* nonceOf(credential.proofKey, asset);
      return { asset, nonce: toHex(nonce), tag: toHex(yield* tagOf(nonce, asset, account)) };
    }),
  );
}

export async function fetchProven(link: Link, file: TrustFile): Promise<Fetched> {
  const { account, credential } = link;
  const asked = await entriesOf(link);
  const tags = asked.map(({ tag }) => tag);
  const [answer, trustFile] = await fetchCosignedCheck(link, tags, file);
  const batch = asU64(answer.batch, "batch");
  const balances = asList(answer.balances, "balances");
  demand(batch === (link.batch ?? batch), "the answer is for another batch");
  demand(balances.length === asked.length, "the answer has the wrong number of balances");
  demand(
    balances.every((balance) => typeof balance === "string"),
    "a balance is not a string",
  );
  const entries = asked.map(({ asset, nonce }, index) => ({
    asset,
    balance: balances[index] === "0" ? null : balances[index],
    nonce,
  }));
  // A batch that closed during the wait for cosignatures has nothing that the user could have missed.
  const later = asU64(answer.behind ?? 0n, "behind");
  const isOvertaken = later > 0n && answer.was_newest === true;
  const behind = isOvertaken ? 0n : later;
  const hasAbsence = entries.some(({ balance }) => balance === null);
  const receipt = {
    version: 1,
    account,
    ...entryFields(entries),
    batch,
    root: answer.root,
    stale: !isOvertaken && (behind > 0n || answer.stale),
    reveals_proof_key: hasAbsence,
    ...(hasAbsence && { proof_key: toHex(credential.proofKey), certificate: toHex(credential.certificateBytes) }),
    proof: answer.proof,
    ...attestedOf(answer),
  };
  return { receipt, proven: await runInBrowser(verifyReceipt(trustFile.trust, receipt)), trustFile, behind };
}
