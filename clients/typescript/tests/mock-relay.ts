import { once } from "node:events";
import type { IncomingMessage, ServerResponse } from "node:http";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { Identity } from "../src/auditor/identity.js";
import { FRAME } from "../src/auditor/stream.js";
import { selfSignedCertificate } from "../src/auditor/x509.js";
import { concat, sized, uint } from "../src/verifier/bytes.js";
import { readCosignature, type Cosignature } from "../src/verifier/cosignature.js";
import { decodeJoined } from "../src/verifier/reader.js";
import type { Form } from "../src/verifier/trust.js";
import { ASSET_LIST, type ModelLedger, type Slices } from "./model-ledger.js";

const SERVER = Identity.fromSeed(new Uint8Array(32).fill(0x33));
export const CA_PEM = selfSignedCertificate(SERVER, "localhost");

/** Serves a model ledger's feed on loopback, and records what it is sent. */
export class MockRelay {
  cosignatures: Cosignature[] = [];
  evidence: Uint8Array | null = null;
  state: string | null = null;
  report: { batch?: number; is_unconfirmed?: boolean } = {};
  /** The ledger's newest batch, or null while the ledger is silent. */
  newest: number | null = null;
  pieces: Slices;
  /** The store's pieces by batch, in order. Null if it ignores `near`, and empty while the store is silent. */
  stored: Map<number, Slices> | null = null;
  piecesRefused = 0;
  oldestDelta = 1;
  streamsRefused = 0;
  isDown = false;
  refusesPosts = false;
  postsRefused = 0;
  /** Batches after this one have not reached the relay. */
  cutOffAt = Infinity;
  damagesSlices = false;
  /** Sends a batch every two seconds, and no heartbeat. */
  isSlow = false;
  contradiction: Uint8Array | null = null;
  contradictionsAsked = 0;
  withholdsSlices = false;
  keepsHeaders = true;
  /** A relay of release 0.3.0 does not. */
  tellsGaps = true;
  /** How many requests for headers it has answered with 410. */
  headersRefused = 0;
  mostCosignaturesAtOnce = Infinity;
  /** Posts of cosignatures end only once this is settled. */
  answering: Promise<unknown> = Promise.resolve();
  private readonly server = createServer({ key: SERVER.toPem(), cert: CA_PEM }, (request, response) => {
    this.serve(request, response).catch(() => response.destroy());
  });

  constructor(public ledger: ModelLedger) {
    this.pieces = ledger.pieces();
  }

  async listen(): Promise<string> {
    await once(this.server.listen(0, "localhost"), "listening");
    return `localhost:${(this.server.address() as AddressInfo).port}`;
  }

  /** Goes over to another authority, and gives its certificate. */
  changeAuthority(): string {
    const server = Identity.fromSeed(new Uint8Array(32).fill(0x34));
    const cert = selfSignedCertificate(server, "localhost");
    this.server.setSecureContext({ key: server.toPem(), cert });
    this.dropConnections();
    return cert;
  }

  dropConnections(): void {
    this.server.closeAllConnections();
  }

  close(): void {
    this.server.close();
    this.dropConnections();
  }

  private get batches() {
    return this.ledger.batches.slice(0, this.cutOffAt + 1);
  }

  private async serve(request: IncomingMessage, response: ServerResponse): Promise<void> {
    const url = new URL(request.url ?? "", "https://localhost");
    const [call, first, second] = url.pathname.split("/").slice(2);
    const from = Number(url.searchParams.get("from"));
    const body = await buffer(request);
    if (this.isDown) {
      response.writeHead(503).end();
      return;
    }
    if (this.refusesPosts && request.method === "POST") {
      this.postsRefused++;
      response.writeHead(403).end("not enrolled");
      return;
    }
    if (call === "stream") {
      if (from < this.oldestDelta) {
        this.streamsRefused++;
        response.writeHead(410).end();
      } else this.stream(response, first as Form, from);
      return;
    }
    if (call === "pieces" && this.stored && url.searchParams.has("near")) {
      const stored = [...this.stored];
      const nearest = stored.find(([batch]) => batch >= Number(url.searchParams.get("near"))) ?? stored.at(-1);
      if (!nearest) this.piecesRefused++;
      response.writeHead(nearest ? 200 : 503).end(nearest?.[1][first as Form][Number(second)]);
      return;
    }
    if (call === "headers" && !this.keepsHeaders) {
      this.headersRefused++;
      response.writeHead(410).end();
      return;
    }
    if (call === "cosignatures" && first !== undefined) {
      for (const { batch, message, signature } of this.cosignatures)
        if (batch === BigInt(first)) response.write(concat([message, signature]));
    } else if (call === "cosignatures") {
      const posted = decodeJoined(body, readCosignature);
      if (posted.length > this.mostCosignaturesAtOnce) response.writeHead(413);
      else this.cosignatures.push(...posted);
      // The auditor gives up on a silent call, and would then race the clock instead of the answer.
      const drip = setInterval(() => response.write("."), 50).unref();
      await this.answering;
      clearInterval(drip);
    }
    if (call === "uncosigned" && !this.tellsGaps) response.writeHead(404);
    else if (call === "uncosigned") {
      for (let batch = BigInt(from); batch <= BigInt(url.searchParams.get("to") ?? 0); batch++)
        if (!this.cosignatures.some((one) => one.batch === batch))
          response.write(concat([uint(8, batch), uint(8, batch)]));
    }
    if (call === "reports") this.state = (JSON.parse(body.toString()) as { state: string }).state;
    if (call === "reports") this.report = JSON.parse(body.toString()) as typeof this.report;
    if (call === "newest") response.writeHead(this.newest === null ? 503 : 200).write(String(this.newest));
    if (call === "evidence") this.evidence = body;
    if (call === "contradiction") {
      this.contradictionsAsked++;
      response.writeHead(this.contradiction ? 200 : 404).write(this.contradiction ?? "");
    }
    if (call === "head") response.write(this.batches.at(-1)?.published);
    if (call === "batches") response.write(this.batches[Number(first)]?.published);
    if (call === "handovers") response.write(concat(this.ledger.handovers));
    if (call === "assets") response.write(ASSET_LIST);
    if (call === "pieces") response.write(this.pieces[first as Form][Number(second)]);
    if (call === "headers") {
      const batches = this.batches.slice(from, from + Number(url.searchParams.get("count")));
      response.write(concat(batches.map(({ published }) => published.subarray(0, 361))));
    }
    response.end();
  }

  private stream(response: ServerResponse, form: Form, from: number): void {
    const send = (kind: number, payload: Uint8Array) => {
      // Split inside the length, since chunks need not line up with frames.
      const frame = concat([uint(1, kind), sized(payload)]);
      response.write(frame.subarray(0, 3));
      response.write(frame.subarray(3));
    };
    let next = from;
    const timer = setInterval(
      () => {
        if (!this.isSlow) send(FRAME.head, uint(8, this.batches.length - 1));
        for (const { published, slices } of this.batches.slice(next, this.isSlow ? next + 1 : Infinity)) {
          send(FRAME.published, published);
          if (this.withholdsSlices) return;
          if (form === "open" && next === from) send(FRAME.assets, ASSET_LIST);
          for (const slice of slices[form]) send(FRAME.slice, this.damagesSlices ? slice.subarray(1) : slice);
          next++;
        }
      },
      this.isSlow ? 2_000 : 50,
    );
    response.on("close", () => {
      clearInterval(timer);
    });
  }
}
