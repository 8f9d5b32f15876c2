import assert from "node:assert";
import type { ClientRequest, IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { TLSSocket } from "node:tls";
import { toHex } from "../verifier/bytes.js";
import { decodeJoined } from "../verifier/reader.js";
import type { Form } from "../verifier/trust.js";
import { readSignedHeader, type SignedHeader } from "./header.js";
import type { Identity } from "./identity.js";
import { keyIn, MOST_ROSTER_BYTES, type RelayKeys } from "./roster.js";
import { selfSignedCertificate } from "./x509.js";

const SILENCE_MS = 5_000;
const STORE_SILENCE_MS = 60_000;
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

async function collect(chunks: AsyncIterable<Buffer>, mostBytes = MOST_BODY_BYTES): Promise<Buffer> {
  const parts: Buffer[] = [];
  let length = 0;
  for await (const chunk of chunks) {
    length += chunk.length;
    if (length > mostBytes) throw new FeedError("the answer is too large");
    parts.push(chunk);
  }
  return Buffer.concat(parts);
}

const peerKeys = new WeakMap<TLSSocket, Uint8Array>();

/** Once the call has a connection, which may be one that was kept. */
function peerKey(call: ClientRequest): Promise<Uint8Array> {
  return new Promise((resolve, reject) => {
    call.on("error", reject).on("socket", (socket) => {
      assert(socket instanceof TLSSocket);
      const known = peerKeys.get(socket);
      if (known) resolve(known);
      else
        socket.once("secureConnect", () => {
          const certificate = socket.getPeerX509Certificate();
          const key = certificate ? keyIn(certificate) : new Uint8Array();
          peerKeys.set(socket, key);
          resolve(key);
        });
    });
  });
}

/** One feed server, over mutual TLS. */
export class Relay {
  private readonly origin: URL;
  private readonly agent: Agent;

  /** @param address `HOST:PORT`. */
  constructor(
    readonly address: string,
    private readonly caPem: () => string,
    private readonly keys: RelayKeys,
    identity: Identity,
  ) {
    this.origin = new URL(address.startsWith("https://") ? address : `https://${address}`);
    const cert = selfSignedCertificate(identity, "auditor");
    // A resumed session shows no certificate.
    this.agent = new Agent({
      cert,
      key: identity.toPem(),
      minVersion: "TLSv1.3",
      keepAlive: true,
      maxCachedSessions: 0,
    });
  }

  get(path: string, signal: AbortSignal): Promise<Buffer> {
    return collect(this.stream(path, signal));
  }

  /** The relay works it out from the store, and sends nothing meanwhile. */
  storedPiece(form: Form, slice: number, near: bigint, signal: AbortSignal): Promise<Buffer> {
    const path = `/v1/pieces/${form}/${slice}?near=${near}`;
    return collect(this.call(path, signal, (key) => this.keys.admits(key), undefined, STORE_SILENCE_MS));
  }

  /** The newest batch, as most ledger nodes confirm it. */
  async newest(signal: AbortSignal): Promise<bigint> {
    const text = (await this.get("/v1/newest", signal)).toString();
    if (!/^\d+$/.test(text)) throw new FeedError("/v1/newest: the answer is no number");
    return BigInt(text);
  }

  async handovers(signal: AbortSignal): Promise<SignedHeader[]> {
    return decodeJoined(await this.get("/v1/handovers", signal), readSignedHeader);
  }

  /** Empty if there is none. It is signed, so it is asked of a relay with any key. */
  laterRoster(signal: AbortSignal): Promise<Buffer> {
    const anyKey = () => true;
    return collect(this.call(`/v1/roster?after=${this.keys.edition}`, signal, anyKey), MOST_ROSTER_BYTES);
  }

  async post(path: string, body: Uint8Array | string, signal: AbortSignal): Promise<void> {
    await collect(this.stream(path, signal, body));
  }

  /** The answer's body as it comes. A `body` makes the call a POST, in JSON if it is a string. */
  stream(path: string, signal: AbortSignal, body?: Uint8Array | string): AsyncGenerator<Buffer> {
    return this.call(path, signal, (key) => this.keys.admits(key), body);
  }

  private async *call(
    path: string,
    signal: AbortSignal,
    admits: (key: Uint8Array) => boolean,
    body?: Uint8Array | string,
    silenceMs = SILENCE_MS,
  ): AsyncGenerator<Buffer> {
    const requireListed = (key: Uint8Array) => {
      if (!admits(key)) throw new FeedError(`${this.address}${path}: the roster does not list its key ${toHex(key)}`);
    };
    const call = request(new URL(path, this.origin), {
      agent: this.agent,
      ca: this.caPem(),
      method: body === undefined ? "GET" : "POST",
      headers: body === undefined ? {} : { "content-type": typeof body === "string" ? "application/json" : OCTETS },
    });
    const end = { isOurs: false };
    const abort = () => {
      end.isOurs = true;
      call.destroy();
    };
    let response: IncomingMessage | undefined;
    signal.addEventListener("abort", abort);
    // Runs only while waiting on the relay, so that slow replay is not mistaken for silence.
    let silence = setTimeout(abort, silenceMs);
    try {
      signal.throwIfAborted();
      const key = await peerKey(call);
      requireListed(key);
      response = await new Promise<IncomingMessage>((resolve, reject) => {
        call.on("response", resolve).on("error", reject).end(body);
      });
      const status = response.statusCode ?? 0;
      if (status < 200 || status > 299) {
        const reason = (await collect(response)).toString("utf8", 0, 300);
        throw new FeedError(`${this.address}${path}: ${status} ${reason}`, status);
      }
      for await (const chunk of response as AsyncIterable<Buffer>) {
        clearTimeout(silence);
        requireListed(key);
        yield chunk;
        silence = setTimeout(abort, silenceMs);
      }
    } catch (error) {
      call.on("error", () => undefined).destroy();
      if (error instanceof FeedError) throw error;
      if (response || !call.reusedSocket || end.isOurs || signal.aborted)
        throw new FeedError(`${this.address}${path}: ${String(error)}`);
      // A relay closes a connection that is idle, and every call is safe to repeat.
      yield* this.call(path, signal, admits, body, silenceMs);
    } finally {
      clearTimeout(silence);
      signal.removeEventListener("abort", abort);
    }
  }

  close(): void {
    this.agent.destroy();
  }
}
