import { equal } from "../verifier/bytes.js";
import { decode, decodeJoined } from "../verifier/reader.js";
import { demand, Refusal } from "../verifier/refusal.js";
import { dueFrom, type Form, type Trust } from "../verifier/trust.js";
import { assetsOf, type Assets } from "./assets.js";
import { Auditor } from "./auditor.js";
import { Cosigner } from "./cosigner.js";
import { haltFor } from "./evidence.js";
import { follows, readSignedHeader, type SignedHeader } from "./header.js";
import { Keyring } from "./keyring.js";
import { readPublished, type Published } from "./published.js";
import { FeedError, hasStatus, type Relay } from "./relay.js";
import type { Trees } from "./shard.js";
import { batchOfSlice } from "./slice.js";
import type { Store } from "./store.js";

const HEADERS_KEPT = 100_000;
const HEADERS_A_CALL = 4_096n;

/** A relay with an old trust file may serve a thief's headers, which never reach a sound key. */
export async function demandNotMisled(
  relay: Relay,
  trust: Trust,
  last: SignedHeader | null,
  signal: AbortSignal,
): Promise<void> {
  const batch = last?.batch ?? 0n;
  if (!trust.ledgerKeys.some(({ certifies, lastBatch }) => !certifies && (lastBatch ?? 0n) > batch)) return;
  const { header } = decode(await relay.get("/v1/head", signal), readPublished);
  const keyring = Keyring.of(trust).withHandovers(await relay.handovers(signal));
  keyring.checkHeader(header);
  demand(!keyring.isStolen(header.keyId), `the newest batch of ${relay.address} is under a stolen key`);
}

/** One attempt to build an auditor from the relays' pieces. */
export class Join {
  private readonly batches = new Map<bigint, { published: Published; assets: Assets | null }>();
  private keyring: Keyring;
  private preferred = 0;
  /** With no saved header, the batch that it may not join after. */
  private owed: bigint | null = null;

  constructor(
    private readonly relays: readonly Relay[],
    private readonly trust: Trust,
    private readonly form: Form,
    private readonly store: Pick<Store, "header" | "headers" | "stretches" | "isRepairing">,
    /** The latest batch whose delta no relay keeps, as far as is known. */
    private readonly gone: bigint,
    private readonly trees: Trees,
    private readonly signal: AbortSignal,
  ) {
    this.keyring = Keyring.of(trust);
  }

  /** With no saved header it joins no later than `owed`, or else than where that key's duty begins. */
  async run(key: Uint8Array, owed?: bigint): Promise<Auditor> {
    const saved = this.store.header;
    const newest = await this.fromAnyRelay(async (relay) => {
      const head = decode(await relay.get("/v1/head", this.signal), readPublished);
      const handovers = await relay.handovers(this.signal);
      const keyring = Keyring.of(this.trust).withHandovers(handovers);
      // The trust file may since have retired the key that led to the saved header's signer.
      if (saved) keyring.checkHeader(saved);
      this.keyring = saved ? keyring.introducedBy(saved) : keyring;
      this.keyring.checkHeader(head.header);
      // A fork may be too short yet for replay to meet it, and its pieces may be out of reach.
      const held = this.store.headers.find(({ batch }) => batch === head.header.batch);
      if (held && !equal(held.hash, head.header.hash)) {
        this.keyring.refuseAThiefs(held, head.header, saved ?? held);
        throw haltFor("fork", held.batch, [held.bytes, head.header.bytes]);
      }
      return head;
    });

    if (!saved) this.owed = owed ?? (await this.findOwed(key));
    const pieces: Published[] = [];
    try {
      while (pieces.length < newest.rows.length)
        pieces.push(await this.fromAnyRelay((relay) => this.fetchPiece(relay, pieces.length)));
    } catch (error) {
      // A ledger that has forked halts at this auditor's report, and then gives no pieces.
      if (saved && error instanceof FeedError)
        for (const relay of this.relays) await this.haltIfForked(relay, saved, newest.header);
      throw error;
    }
    const auditor = new Auditor(this.keyring, this.form, this.trees, pieces, HEADERS_KEPT);
    auditor.observe(newest.header);
    auditor.resume(this.store.headers, this.store.stretches.at(-1));
    if (saved) await this.bridge(saved, auditor);
    return auditor;
  }

  private async haltIfForked(relay: Relay, saved: SignedHeader, head: SignedHeader): Promise<void> {
    try {
      const theirs = decode(await relay.get(`/v1/headers?from=${saved.batch}&count=1`, this.signal), readSignedHeader);
      if (theirs.batch !== saved.batch || equal(theirs.hash, saved.hash)) return;
      this.keyring.checkHeader(theirs);
      this.keyring.refuseAThiefs(saved, theirs, head);
      throw haltFor("fork", saved.batch, [saved.bytes, theirs.bytes]);
    } catch (error) {
      if (!(error instanceof FeedError || error instanceof Refusal)) throw error;
    }
  }

  private async findOwed(key: Uint8Array): Promise<bigint | null> {
    const due = dueFrom(this.trust, key);
    if (due === null) return null;
    const own = new Cosigner(key, this.form, this.signal);
    return (await this.fromAnyRelay((relay) => own.leftOff(relay, due))) ?? due;
  }

  /** A piece past the saved or owed batch skips batches, so the store is asked for an older one. */
  private async choosePiece(relay: Relay, slice: number): Promise<Buffer> {
    const offered = await relay.get(`/v1/pieces/${this.form}/${slice}`, this.signal);
    const wanted = this.store.header?.batch ?? this.owed;
    if (wanted === null) return offered;
    const earliest = this.store.isRepairing ? 0n : this.gone;
    const near = wanted > earliest ? wanted : earliest;
    if (batchOfSlice(offered) <= near) return offered;
    const stored = await relay.storedPiece(this.form, slice, near, this.signal);
    const batch = batchOfSlice(stored);
    return earliest <= batch && batch < batchOfSlice(offered) ? stored : offered;
  }

  /** Loads it, and gives its batch. */
  private async fetchPiece(relay: Relay, slice: number): Promise<Published> {
    const bytes = await this.choosePiece(relay, slice);
    const batch = batchOfSlice(bytes);
    const ceiling = this.store.isRepairing ? this.store.header?.batch : undefined;
    demand(ceiling === undefined || batch <= ceiling, "a repair needs pieces from before the suspect batch");

    let known = this.batches.get(batch);
    if (!known) {
      const published = decode(await relay.get(`/v1/batches/${batch}`, this.signal), readPublished);
      const { header } = published;
      demand(header.batch === batch, "the relay sent another batch");
      // The relay that gave the head may be cut off since before a change of key.
      this.keyring = this.keyring.withHandovers(await relay.handovers(this.signal));
      this.keyring.checkHeader(header);
      const list = this.form === "open" ? await relay.get(`/v1/assets/${header.assetCount}`, this.signal) : null;
      known = { published, assets: list && assetsOf(list, header) };
      this.batches.set(batch, known);
    }
    await this.trees.load(known.published, slice, bytes, known.assets);
    return known.published;
  }

  /** Once its next batch is gone, the pieces are newer than the saved header. They must still descend from it. */
  private async bridge(saved: SignedHeader, auditor: Auditor): Promise<void> {
    let last = saved;
    while (last.batch < auditor.header.batch) {
      const from = last;
      last = await this.fromAnyRelay((relay) => this.followHeaders(relay, from, auditor));
    }
  }

  private async followHeaders(relay: Relay, from: SignedHeader, auditor: Auditor): Promise<SignedHeader> {
    const wanted = auditor.header.batch - from.batch;
    const path = `/v1/headers?from=${from.batch + 1n}&count=${wanted < HEADERS_A_CALL ? wanted : HEADERS_A_CALL}`;
    const headers = decodeJoined(await relay.get(path, this.signal), readSignedHeader);
    demand(headers.length > 0 && headers.length <= wanted, "the relay sent the wrong number of headers");
    const newest = headers.reduce((a, b) => {
      if (follows(b, a)) return b;
      // Hashes chain the run, so signatures need checking only at its end and at a break.
      demand(b.batch === a.batch + 1n && equal(b.ledger, a.ledger), "the relay sent headers out of order");
      auditor.observe(a);
      auditor.observe(b);
      throw haltFor("broken link", b.batch, [a.bytes, b.bytes]);
    }, from);
    auditor.observe(newest);
    return newest;
  }

  /** Stays with a relay that works. The error is a 410 only if every relay's was. */
  private async fromAnyRelay<T>(fetch: (relay: Relay) => Promise<T>): Promise<T> {
    const errors: Error[] = [];
    while (errors.length < this.relays.length) {
      try {
        const relay = this.relays[this.preferred] as Relay;
        // Pieces may be of any batch, however far the stored headers reach.
        await demandNotMisled(relay, this.trust, null, this.signal);
        return await fetch(relay);
      } catch (error) {
        if (!(error instanceof FeedError || error instanceof Refusal)) throw error;
        errors.push(error);
        this.preferred = (this.preferred + 1) % this.relays.length;
      }
    }
    const isGone = errors.every((error) => hasStatus(error, 410));
    throw new FeedError(errors.map(({ message }) => message).join("; "), isGone ? 410 : null);
  }
}
