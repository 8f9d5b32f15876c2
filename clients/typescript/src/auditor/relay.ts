import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { decodeJoined } from "../verifier/reader.js";
import { readSignedHeader, type SignedHeader } from "./header.js";
import type { Identity } from "./identity.js";
import { selfSignedCertificate } from "./x509.js";

const SILENCE_MS = 5_000;
const MOST_BODY_BYTES = 1 << 30;
const OCTETS = "application/octet-stream";

/** A relay could not be reached (`status` is null), or it refused. */
export class FeedError extends Error {
  override name = "FeedError";

  constructor(
    message: string,
    readonly status: number | null = null,
  ) {
    super(message);
  }
}

export function hasStatus(error: unknown, ...statuses: number[]): boolean {
  return error instanceof FeedError && error.status !== null && statuses.includes(error.status);
}

async function collect(chunks: AsyncIterable<Buffer>): Promise<Buffer> {
  const parts: Buffer[] = [];
  let length = 0;
  for await (const chunk of chunks) {
    length += chunk.length;
    if (length > MOST_BODY_BYTES) throw new FeedError("the answer is too large");
    parts.push(chunk);
  }
  return Buffer.concat(parts);
}

/** One feed server, over mutual TLS. */
export class Relay {
  private readonly origin: URL;
  private readonly agent: Agent;

  /** @param address `HOST:PORT`. */
  constructor(
    readonly address: string,
    private readonly caPem: () => string,
    identity: Identity,
  ) {
    this.origin = new URL(address.startsWith("https://") ? address : `https://${address}`);
    const cert = selfSignedCertificate(identity, "auditor");
    this.agent = new Agent({ cert, key: identity.toPem(), minVersion: "TLSv1.3", keepAlive: true });
  }

  get(path: string, signal: AbortSignal): Promise<Buffer> {
    return collect(this.stream(path, signal));
  }

  async handovers(signal: AbortSignal): Promise<SignedHeader[]> {
    return decodeJoined(await this.get("/v1/handovers", signal), readSignedHeader);
  }

  async post(path: string, body: Uint8Array | string, signal: AbortSignal): Promise<void> {
    await collect(this.stream(path, signal, body));
  }

  /** The answer's body as it comes. A `body` makes the call a POST, in JSON if it is a string. */
  async *stream(path: string, signal: AbortSignal, body?: Uint8Array | string): AsyncGenerator<Buffer> {
    const call = request(new URL(path, this.origin), {
      agent: this.agent,
      ca: this.caPem(),
      method: body === undefined ? "GET" : "POST",
      headers: body === undefined ? {} : { "content-type": typeof body === "string" ? "application/json" : OCTETS },
    });
    const abort = () => call.destroy();
    signal.addEventListener("abort", abort);
    // Runs only while waiting on the relay, so that slow replay is not mistaken for silence.
    let silence = setTimeout(abort, SILENCE_MS);
    try {
      signal.throwIfAborted();
      const response = await new Promise<IncomingMessage>((resolve, reject) => {
        call.on("response", resolve).on("error", reject).end(body);
      });
      const status = response.statusCode ?? 0;
      if (status < 200 || status > 299) {
        const reason = (await collect(response)).toString("utf8", 0, 300);
        throw new FeedError(`${this.address}${path}: ${status} ${reason}`, status);
      }
      for await (const chunk of response as AsyncIterable<Buffer>) {
        clearTimeout(silence);
        yield chunk;
        silence = setTimeout(abort, SILENCE_MS);
      }
    } catch (error) {
      call.on("error", () => undefined).destroy();
      throw error instanceof FeedError ? error : new FeedError(`${this.address}${path}: ${String(error)}`);
    } finally {
      clearTimeout(silence);
      signal.removeEventListener("abort", abort);
    }
  }

  close(): void {
    this.agent.destroy();
  }
}
