// Calls to proof servers, any of which may be slow, busy or gone.
import { Failure, type Cause } from "./failure.js";
import type { Link } from "./link.js";
import { MOST_JSON_BYTES } from "./receipts.js";

const TIMEOUT_MS = 20_000;
/** While a call goes on, its server is asked this often whether it is alive, and has so long to say so. */
const PROBE_EVERY_MS = 3_000;
const PROBE_TIMEOUT_MS = 7_000;
/** The same, while there is something else to turn to. */
const QUICK_PROBE_AFTER_MS = 300;
const QUICK_PROBE_TIMEOUT_MS = 400;
const LONGEST_PROOF_MS = 600_000;
const RETRY_PAUSE_MS = 250;
const MOST_TRIES = 3;
/** Failures that say nothing of the books. Any other is shown, so that a second server never hides a lie. */
const OF_ONE_SERVER: Cause[] = ["unreachable", "unavailable", "no checks", "batch to come", "expired link"];

export type Refusals = Partial<Record<number, Cause>>;

class Refused extends Failure {
  constructor(
    readonly status: number,
    kind: Cause,
    detail: string,
  ) {
    super(kind, detail);
  }
}

export function isRefusedWith(statuses: number[], error: unknown): boolean {
  return error instanceof Refused && statuses.includes(error.status);
}

export function pause(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, RETRY_PAUSE_MS));
}

function readBounded(response: Response): Promise<string> {
  let bytes = 0;
  const meter = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, stream) {
      bytes += chunk.length;
      if (bytes > MOST_JSON_BYTES) stream.error(new Error("the answer is too large"));
      else stream.enqueue(chunk);
    },
  });
  return new Response(response.body?.pipeThrough(meter)).text();
}

/** The page's only use of the network. */
export async function ask(
  url: URL,
  refusals: Refusals,
  body?: string,
  signal = AbortSignal.timeout(TIMEOUT_MS),
): Promise<string> {
  let response: Response, text: string;
  try {
    response = await fetch(url, {
      // With no content type of its own, a request from a saved page needs no preflight.
      ...(body === undefined ? {} : { method: "POST", body }),
      cache: "no-store",
      // With "omit", a browser would not use the connection that brought the page.
      credentials: "same-origin",
      redirect: "error",
      signal,
    });
    text = await readBounded(response);
  } catch (error) {
    throw new Failure("unreachable", `${url.host}: ${String(error)}`);
  }
  if (response.ok) return text;
  const causes: Refusals = { 503: "unavailable", ...refusals };
  const cause =
    causes[response.status] ?? (response.status >= 500 || response.status === 429 ? "unreachable" : "bad answer");
  throw new Refused(response.status, cause, `${url.host} answered ${response.status}: ${text}`);
}

function probe(server: URL, timeoutMs: number): Promise<string> {
  return ask(new URL("healthz", server), {}, undefined, AbortSignal.timeout(timeoutMs));
}

/** An older batch may be slow to prove from disk, so this waits for as long as the server shows that it is alive. */
export async function askPatiently(
  { server }: Pick<Link, "server">,
  path: string,
  refusals: Refusals,
  body?: string,
): Promise<string> {
  const silence = new AbortController();
  const deadline = performance.now() + LONGEST_PROOF_MS;
  const watch = setInterval(() => {
    if (performance.now() > deadline) silence.abort(new Error("the proof took too long"));
    probe(server, PROBE_TIMEOUT_MS).catch((error: unknown) => {
      silence.abort(error);
    });
  }, PROBE_EVERY_MS);
  try {
    return await ask(new URL(path, server), refusals, body, silence.signal);
  } finally {
    clearInterval(watch);
  }
}

/** Ends as `call` does, or fails as soon as its server is silent. The call goes on, since the user's link may be slow. */
export async function unlessSilent<T>(server: URL, call: Promise<T>): Promise<T> {
  const watch = { hasEnded: false };
  const silence = async (): Promise<T> => {
    for (let pauseMs = QUICK_PROBE_AFTER_MS; ; pauseMs = Math.min(2 * pauseMs, PROBE_EVERY_MS)) {
      await new Promise((resolve) => setTimeout(resolve, pauseMs));
      if (watch.hasEnded) return call;
      await probe(server, QUICK_PROBE_TIMEOUT_MS);
    }
  };
  try {
    return await Promise.race([call, silence()]);
  } finally {
    watch.hasEnded = true;
  }
}

/** One address may lead to several servers, so a refusal is not yet the answer. */
export async function retried(call: () => Promise<string>): Promise<string> {
  for (let tries = 1; ; tries++) {
    try {
      return await call();
    } catch (error) {
      const mayPass = isRefusedWith([502, 503], error) || (error instanceof Failure && error.kind === "no checks");
      if (tries === MOST_TRIES || !mayPass) throw error;
    }
    await pause();
  }
}

function isOfOneServer(error: unknown): error is Failure {
  return error instanceof Failure && OF_ONE_SERVER.includes(error.kind);
}

/**
 * Tries the link's servers in turn, the next as soon as one has failed or is silent. `attempt` gets a link that starts
 * with the one to ask.
 */
export async function fromAnyServer<T>(link: Link, attempt: (link: Link) => Promise<T>): Promise<T> {
  const [server, ...others] = link.others;
  const first = attempt(link);
  if (!server) return first;
  try {
    return await unlessSilent(link.server, first);
  } catch (error) {
    if (!isOfOneServer(error)) throw error;
  }
  const rest = fromAnyServer({ ...link, server, others }, attempt);
  // Whichever has more to say than that it failed. Failing that, an expired link, or else the last one's failure.
  const orElse = (one: Promise<T>, other: () => Promise<T>) =>
    one.catch((error: unknown) => {
      if (!isOfOneServer(error)) throw error;
      return other().catch((next: unknown) => {
        throw isOfOneServer(next) && error.kind === "expired link" ? error : next;
      });
    });
  const firstOrRest = orElse(first, () => rest);
  return Promise.race([firstOrRest, orElse(rest, () => firstOrRest)]);
}
