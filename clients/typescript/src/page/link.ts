import { equal, fromHex, toHex } from "../verifier/bytes.js";
import { readCredential, type Credential } from "../verifier/certificate.js";
import { parseAsset } from "../verifier/commitment.js";
import { decode } from "../verifier/reader.js";
import { demand, Refusal } from "../verifier/refusal.js";
import { hash, type Steps } from "../verifier/steps.js";
import { Failure } from "./failure.js";
import { parseZonedTime } from "./times.js";

const MOST_ASSETS = 1_000;
/** Where a proof server sends a link whose `#` was escaped. */
const ESCAPED = "#%23";

export interface Period {
  /** Asks for the last batch that closed before this time. A link has this or a batch, or neither. */
  at: bigint | null;
  /** Where the list of changes since then ends, if not at the newest batch. */
  until: bigint | null;
}

export interface Link extends Period {
  /** The proof server's base address. It has no fragment, so it is safe to request. */
  server: URL;
  /** To turn to if that one does not answer. */
  others: URL[];
  account: string;
  credential: Credential;
  /** In hex. Proof servers demand it where links expire. */
  token: string | null;
  /** Empty if the user has yet to name them. */
  assets: string[];
  batch: bigint | null;
}

export function parseAssets(text: string): string[] {
  const names = text.split(/[\s,;]+/).filter((name) => name !== "");
  const assets = [...new Set(names.map(parseAsset))];
  demand(assets.length <= MOST_ASSETS, `there are ${assets.length} assets, and the most is ${MOST_ASSETS}`);
  return assets;
}

export function serverOf(address: string): URL {
  const server = new URL(".", address);
  const isOwn = "location" in globalThis && server.origin === location.origin;
  const isLoopback = ["127.0.0.1", "localhost", "[::1]"].includes(server.hostname) || isOwn;
  if (server.protocol !== "https:" && !isLoopback) throw new Failure("insecure server");
  return server;
}

function isWebAddress(text: string): boolean {
  return /^https?:\/\//i.test(text) && URL.canParse(text);
}

/** Only a server can tell whether it is genuine. Its count of marks gives its length. */
function parseToken(text: string | null): string | null {
  const [, count, marks] = /^52425701[\da-f]{324}([\da-f]{4})([\da-f]*)$/i.exec(text ?? "") ?? [];
  demand(text === null || marks?.length === 20 * parseInt(count ?? "", 16), "its token is cut or changed");
  return text;
}

function parsePeriod(fields: URLSearchParams): Period {
  const timeIn = (name: string) => (fields.has(name) ? parseZonedTime(fields.get(name) ?? "") : null);
  const at = timeIn("at");
  const until = timeIn("until");
  demand(at === null || !fields.has("batch"), "it has both a time and a batch");
  demand(until === null || (at !== null && at <= until), "its until does not follow an at");
  return { at, until };
}

/**
 * Reads `SERVER/#account=A&assets=BTC,USDT&check=C&also=SERVER&key=K`, with its fields in any order. It may have
 * `&token=T`, and `&batch=N`, or `&at=TIME` and then `&until=TIME`. Older links have no check. No reason that it gives
 * quotes the link.
 */
export function* parseLink(address: string): Steps<Link> {
  try {
    demand(isWebAddress(address), "it does not start with a proof server's address");
    const { hash: fragment } = new URL(address);
    if (fragment === ESCAPED) throw new Failure("escaped link");
    const fields = new URLSearchParams(fragment.slice(1));
    // Cut within the name of a last field, it would ask about another time.
    demand(!/&[^=&]*$/.test(fragment), "it is cut short");
    const [key, batch] = [fields.get("key"), fields.get("batch")];
    demand(key !== null, "it has no key");
    const credential = decode(fromHex(key), readCredential);
    const { account, proofKeyHash } = credential.certificate;
    demand(equal(proofKeyHash, yield* hash(credential.proofKey)), "its key does not match its certificate");
    demand(fields.has("account"), "it has no account");
    if (fields.get("account") !== account) throw new Failure("other account");
    demand(batch === null || (/^\d{1,20}$/.test(batch) && BigInt(batch) < 1n << 64n), "its batch is not a number");
    const [names, check] = [fields.get("assets") ?? "", fields.get("check")];
    const digest = toHex(yield* hash(new TextEncoder().encode(names)));
    demand(check === null || check === digest.slice(0, 8), "its assets do not match their check");
    const assets = parseAssets(names);
    const others = fields.getAll("also").map((other) => {
      demand(isWebAddress(other), "one of its other servers has no address");
      return serverOf(`${other.replace(/\/+$/, "")}/`);
    });
    const when = { batch: batch === null ? null : BigInt(batch), ...parsePeriod(fields) };
    const token = parseToken(fields.get("token"));
    return { server: serverOf(address), others, account, credential, token, assets, ...when };
  } catch (error) {
    throw error instanceof Refusal ? new Failure("bad link", error.message) : error;
  }
}
