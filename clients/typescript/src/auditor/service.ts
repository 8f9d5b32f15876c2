import { setMaxListeners } from "node:events";
import { setImmediate as yieldToOthers, setTimeout as sleep } from "node:timers/promises";
import { equal, toHex } from "../verifier/bytes.js";
import { formatJson } from "../verifier/json.js";
import { decode, decodeJoined } from "../verifier/reader.js";
import { demand, Refusal } from "../verifier/refusal.js";
import { firstBatchOf, type Form, type Trust } from "../verifier/trust.js";
import { OwnDamage, type Auditor } from "./auditor.js";
import { fillGaps } from "./backlog.js";
import { Halt } from "./evidence.js";
import { GoingBack } from "./going-back.js";
import { readSignedHeader, type SignedHeader } from "./header.js";
import type { Identity } from "./identity.js";
import { demandNotMisled, Join } from "./join.js";
import { Keyring } from "./keyring.js";
import { Outbox } from "./outbox.js";
import { Pace } from "./pace.js";
import { readPublished } from "./published.js";
import { FeedError, hasStatus, Relay } from "./relay.js";
import { RelayKeys } from "./roster.js";
import { StorageFailure, Store } from "./store.js";
import type { Stretch } from "./stretch.js";
import { readStream } from "./stream.js";
import { treesOn } from "./threads.js";

const REPORT_MS = 500;
const SLOW_SAVE_MS = 50;
const RETRY_MS = 500;
const IDLE_BEATS_A_CHECK = 3;
const FORK_CHECK_MS = 2_000;
const IDLE_MS = 2_000;
const GAP_CHECK_MS = 5_000;
const ROSTER_MS = 2_000;
const ASK_NEWEST_MS = 1_000;
const LOOK_BACK_MS = 1_000;
const LONGEST_LOOK_BACK_MS = 120_000;
const SILENT_RELAY_MS = 300_000;

export interface AuditorOptions {
  /** Each as `HOST:PORT`. */
  relays: readonly string[];
  /** A function is asked again for each call, so that the authority can change while the auditor runs. */
  caPem: string | (() => string);
  /** A function must give the same object until the trust file changes. */
  trust: Trust | (() => Trust);
  /** Gives the operator's `roster.toml`, which counts if it is signed and later than the relays'. */
  roster?: () => Buffer | null;
  identity: Identity;
  form: Form;
  dataFolder: string;
  /** How many share the replay. With one, which is the default, it is on the caller's. */
  threads?: number;
  log: (message: string) => void;
}

function current<T extends Trust | string>(source: T | (() => T)): T {
  return typeof source === "function" ? source() : source;
}

function isPassing(error: unknown): error is Error {
  return error instanceof FeedError || error instanceof Refusal;
}

class Service {
  private readonly store: Store;
  private readonly relayKeys: RelayKeys;
  private readonly outboxes: Outbox[];
  private readonly goingBack: GoingBack;
  private readonly stopping = new AbortController();
  private readonly halting = new AbortController();
  /** Each relay's newest batch, by a trusted header. */
  private readonly heads = new Map<Relay, bigint>();
  private trust: Trust;
  private auditor: Auditor | null = null;
  private goneBatch = 0n;
  /** Accepted batches that wait for the next save. None of their cosignatures may leave before it. */
  private unsaved: { stretch: Stretch; between: SignedHeader[]; cosignatures: Uint8Array[] } | null = null;
  private nextSaveAt = 0;
  private saveTimer: NodeJS.Timeout | undefined;
  private halt: Halt | null = null;
  private state: "joining" | "ready" | "stale" | "halted" = "joining";
  private detail: string | null = null;
  private isUnconfirmed: boolean;
  private failure: Error | null = null;

  constructor(private readonly options: AuditorOptions) {
    const { relays, caPem, identity, dataFolder, log } = options;
    const trust = (this.trust = current(options.trust));
    demand(relays.length > 0, "an auditor needs at least one relay");
    this.store = new Store(dataFolder);
    demand(equal(this.store.header?.ledger ?? trust.ledger, trust.ledger), "the data folder is of another ledger");
    this.store.claim(identity.publicKey);
    this.isUnconfirmed = this.store.markIfEmpty();
    const authorities = () => current(caPem);
    const keys = (this.relayKeys = new RelayKeys(authorities, this.store, log));
    keys.learn(options.roster?.() ?? null);
    this.outboxes = relays.map((address) => new Outbox(new Relay(address, authorities, keys, identity), log));
    this.goingBack = new GoingBack(identity.publicKey, options.threads ?? 1, log, this.halting.signal);
    setMaxListeners(0, this.stopping.signal, this.halting.signal);
  }

  async run(signal: AbortSignal): Promise<void> {
    if (signal.aborted) return;
    signal.addEventListener("abort", this.stop);
    const earlierHalt = this.store.loadHalt();
    if (earlierHalt) this.enterHalt(earlierHalt, true);
    const tasks = this.outboxes.flatMap((outbox) => [
      this.report(outbox),
      this.watchForForks(outbox.relay),
      this.watchForEvidence(outbox.relay),
      this.sendOlder(outbox.relay),
      this.followRosters(outbox.relay),
      this.unmarkOnceLevel(outbox.relay),
    ]);
    await Promise.all([this.audit(), this.goBack(), ...tasks].map((task) => task.catch(this.fail)));
    signal.removeEventListener("abort", this.stop);
    for (const { relay } of this.outboxes) relay.close();
    if (this.failure) throw this.failure;
  }

  private readonly stop = (): void => {
    this.halting.abort();
    this.stopping.abort();
  };

  private readonly fail = (error: unknown): void => {
    this.failure ??= error instanceof Error ? error : new Error(String(error));
    this.stop();
  };

  private async pause(ms: number): Promise<void> {
    await sleep(ms, undefined, { signal: this.stopping.signal }).catch(() => undefined);
  }

  private show(state: typeof this.state, detail: string | null): void {
    if (this.state === "halted" || this.stopping.signal.aborted) return;
    if (state !== this.state || detail !== this.detail) this.options.log(detail ? `${state}: ${detail}` : state);
    this.state = state;
    this.detail = detail;
  }

  private enterHalt(halt: Halt, isSaved = false): void {
    if (this.halt) return;
    this.halt = halt;
    this.auditor = null;
    this.halting.abort();
    this.show("halted", halt.message);
    if (isSaved) this.options.log(`the evidence is in ${this.store.evidencePath}`);
    else this.saveEvidence(halt).catch(this.fail);
  }

  /** Others are told whether or not the disk takes the evidence. */
  private async saveEvidence(halt: Halt): Promise<void> {
    let failure = "";
    do {
      try {
        this.store.saveHalt(halt);
        this.options.log(`the evidence is in ${this.store.evidencePath}`);
        return;
      } catch (error) {
        if (!(error instanceof StorageFailure)) throw error;
        if (error.message !== failure) this.options.log(`the evidence is not saved yet: ${error.message}`);
        failure = error.message;
      }
      await this.pause(RETRY_MS);
    } while (!this.stopping.signal.aborted);
  }

  private async audit(): Promise<void> {
    const { form, identity, threads = 1 } = this.options;
    const relays = this.outboxes.map(({ relay }) => relay);
    const { signal } = this.halting;
    while (!signal.aborted) {
      const trees = treesOn(threads);
      try {
        this.auditor = null;
        this.trust = current(this.options.trust);
        this.auditor = await new Join(relays, this.trust, form, this.store, this.goneBatch, trees, signal).run(
          identity.publicKey,
        );
        this.show("joining", `replaying from batch ${this.auditor.header.batch}`);
        this.commit(this.auditor);
        await this.followAnyRelay(this.auditor);
      } catch (error) {
        if (error instanceof Halt) this.enterHalt(error);
        else if (error instanceof OwnDamage) this.store.beginRepair();
        else if (!isPassing(error)) throw error;
        this.show("joining", error.message);
        await this.pause(RETRY_MS);
      } finally {
        await trees.close();
      }
    }
  }

  /**
   * Throws once the next batch is no longer kept. A silent relay may have it, and a batch that is skipped is never
   * audited, so such a relay is given some minutes.
   */
  private async followAnyRelay(auditor: Auditor): Promise<void> {
    const goneAt = new Map<Relay, number>();
    for (;;) {
      const start = auditor.header.batch;
      let gone: Error | null = null;
      for (const outbox of this.outboxes) {
        if (this.halting.signal.aborted) return;
        try {
          await this.follow(outbox.relay, auditor);
        } catch (error) {
          if (!isPassing(error)) throw error;
          if (hasStatus(error, 410)) {
            gone = error;
            goneAt.set(outbox.relay, goneAt.get(outbox.relay) ?? performance.now());
          }
          outbox.lostTouch();
          this.show(this.state === "joining" ? "joining" : "stale", error.message);
        } finally {
          this.save();
        }
      }
      if (auditor.header.batch > start) {
        goneAt.clear();
        continue;
      }
      const waitedMs = performance.now() - Math.min(...goneAt.values());
      if (gone && (goneAt.size === this.outboxes.length || waitedMs > SILENT_RELAY_MS)) {
        this.goneBatch = start + 1n;
        throw gone;
      }
      await this.pause(RETRY_MS);
    }
  }

  private async follow(relay: Relay, auditor: Auditor): Promise<never> {
    if (this.hasNewTrust()) {
      this.trust = current(this.options.trust);
      auditor.trustOnly(Keyring.of(this.trust));
      this.heads.clear();
    }
    await demandNotMisled(relay, this.trust, auditor.header, this.halting.signal);
    auditor.learn(await relay.handovers(this.halting.signal));
    const path = `/v1/stream/${this.options.form}?from=${auditor.header.batch + 1n}`;
    const pace = new Pace();
    let head = 0n;
    let idleBeats = 0;
    let isOvertaken = false as boolean;
    for await (const item of readStream(
      relay.stream(path, this.halting.signal),
      auditor.checkPublished.bind(auditor),
    )) {
      demand(!this.hasNewTrust(), "the trust file has changed");
      if (typeof item === "bigint") {
        head = item;
        // A relay cut off from the ledger still sends heartbeats, so silence alone would never unseat it.
        if (isOvertaken) throw new FeedError(`${relay.address} has fallen behind`);
        const wanted = auditor.header.batch + 1n;
        if (++idleBeats % IDLE_BEATS_A_CHECK === 0) {
          this.whenAnyRelayHas(wanted, () => (isOvertaken = auditor.header.batch < wanted));
        }
      } else {
        idleBeats = 0;
        isOvertaken = false;
        const receivedAt = performance.now();
        await auditor.accept(item);
        this.commit(auditor);
        if (!pace.isKept(auditor.header.batch, this.newestBeside(relay), receivedAt))
          throw new FeedError(`${relay.address} has fallen behind`);
        // Buffered batches would otherwise keep reports and cosignatures from going out.
        await yieldToOthers();
      }
      if (auditor.header.batch >= head && this.canCosign(auditor)) this.show("ready", null);
    }
    throw new FeedError(`${relay.address} ended the stream`);
  }

  private newestBeside(relay: Relay): bigint {
    return [...this.heads].reduce((newest, [other, batch]) => (other !== relay && batch > newest ? batch : newest), 0n);
  }

  private hasNewTrust(): boolean {
    return current(this.options.trust) !== this.trust;
  }

  /** Asks in the background, since waiting on a dead relay would hold up the stream. */
  private whenAnyRelayHas(batch: bigint, notify: () => void): void {
    const ask = async (relay: Relay) => {
      const bytes = await relay.get(`/v1/headers?from=${batch}&count=1`, this.halting.signal);
      demand(decodeJoined(bytes, readSignedHeader)[0]?.batch === batch, "the relay does not have the batch");
    };
    Promise.any(this.outboxes.map(({ relay }) => ask(relay))).then(notify, () => undefined);
  }

  /** Batches before the saved header are not yet known to lead to it, so they are replayed unsigned. */
  private canCosign({ header, since }: Auditor): boolean {
    return this.halt === null && header.batch >= since && header.batch >= (this.store.header?.batch ?? 0n);
  }

  private firstBatch(): bigint {
    return firstBatchOf(current(this.options.trust), this.options.identity.publicKey);
  }

  private commit(auditor: Auditor): void {
    if (!this.canCosign(auditor)) return;
    const cosignatures = this.unsaved?.cosignatures ?? [];
    if (auditor.header.batch >= this.firstBatch()) cosignatures.push(auditor.cosign(this.options.identity));
    const between = this.unsaved ? [...this.unsaved.between, this.unsaved.stretch.last] : [];
    this.unsaved = { stretch: auditor.stretch, between, cosignatures };
    const waitMs = this.nextSaveAt - performance.now();
    if (waitMs <= 0) this.save();
    else this.saveTimer ??= setTimeout(this.saveOrFail, waitMs);
  }

  private readonly saveOrFail = (): void => {
    try {
      this.save();
    } catch (error) {
      this.fail(error);
    }
  };

  /** A save blocks the process. So after a slow one, the batches that come in as long again share the next. */
  private save(): void {
    const { unsaved } = this;
    this.unsaved = null;
    clearTimeout(this.saveTimer);
    this.saveTimer = undefined;
    if (!unsaved || this.halt) return;
    const began = performance.now();
    this.store.save(unsaved.stretch, unsaved.between);
    const tookMs = performance.now() - began;
    this.nextSaveAt = tookMs < SLOW_SAVE_MS ? 0 : began + 2 * tookMs;
    if (unsaved.cosignatures.length === 0) return;
    for (const outbox of this.outboxes) {
      for (const cosignature of unsaved.cosignatures) outbox.add(cosignature);
      outbox.flush(this.halting.signal).catch(this.fail);
    }
  }

  private async watchForForks(relay: Relay): Promise<void> {
    const { signal } = this.halting;
    while (!signal.aborted) {
      try {
        if (this.auditor) await this.compareWith(relay, this.auditor);
      } catch (error) {
        if (error instanceof Halt) this.enterHalt(error);
        else if (!isPassing(error)) throw error;
      }
      await this.pause(FORK_CHECK_MS);
    }
  }

  /** Takes the newest batch that both have, since two histories differ in every batch after their fork. */
  private async compareWith(relay: Relay, auditor: Auditor): Promise<void> {
    const { signal } = this.halting;
    const ours = auditor.header;
    const observe = async (theirs: SignedHeader) => {
      if (equal(theirs.bytes, ours.bytes)) return;
      if (!equal(theirs.keyId, ours.keyId)) auditor.learn(await relay.handovers(signal));
      auditor.observe(theirs);
    };
    const head = decode(await relay.get("/v1/head", signal), readPublished).header;
    if (head.batch > ours.batch)
      await observe(decode(await relay.get(`/v1/headers?from=${ours.batch}&count=1`, signal), readSignedHeader));
    await observe(head);
    this.heads.set(relay, head.batch);
  }

  /** Another auditor, or the relay, may have found a fault that this one's replay does not show. */
  private async watchForEvidence(relay: Relay): Promise<void> {
    const { signal } = this.halting;
    while (!signal.aborted) {
      await this.pause(IDLE_MS);
      if (!this.auditor) continue;
      try {
        const evidence = await relay.get("/v1/contradiction", signal);
        if (!this.hasNewTrust()) (this.auditor as Auditor | null)?.heed(evidence);
      } catch (error) {
        if (error instanceof Halt) this.enterHalt(error);
        else if (!isPassing(error)) throw error;
      }
    }
  }

  private async followRosters(relay: Relay): Promise<void> {
    const { signal } = this.stopping;
    while (!signal.aborted) {
      try {
        this.relayKeys.learn(this.options.roster?.() ?? null);
        this.relayKeys.learn(await relay.laterRoster(signal));
      } catch (error) {
        if (!isPassing(error)) throw error;
      }
      await this.pause(ROSTER_MS);
    }
  }

  /** A relay's own head would not do, since the relay may lag. */
  private async unmarkOnceLevel(relay: Relay): Promise<void> {
    const { signal } = this.stopping;
    let newest: bigint | null = null;
    while (this.isUnconfirmed && !signal.aborted) {
      try {
        newest ??= await relay.newest(signal);
      } catch (error) {
        if (!isPassing(error)) throw error;
      }
      const { header } = this.store;
      if (header && newest !== null && header.batch >= newest) {
        // First, since a ledger that has heard the report relies on it after a power cut.
        this.store.unmark();
        this.isUnconfirmed = false;
      } else await this.pause(newest === null ? ASK_NEWEST_MS : REPORT_MS);
    }
  }

  private async goBack(): Promise<void> {
    const { signal } = this.halting;
    let askedUnder: Trust | null = null;
    let [askAt, pauseMs, turn] = [0, LOOK_BACK_MS, 0];
    while (!signal.aborted) {
      await this.pause(LOOK_BACK_MS);
      if (this.stopping.signal.aborted) return;
      const trust = current(this.options.trust);
      if (!this.auditor || !this.store.header || (trust === askedUnder && performance.now() < askAt)) continue;
      pauseMs = trust === askedUnder ? Math.min(2 * pauseMs, LONGEST_LOOK_BACK_MS) : LOOK_BACK_MS;
      askedUnder = trust;
      const { relay } = this.outboxes[turn++ % this.outboxes.length] as Outbox;
      try {
        await this.goingBack.replayOwed(relay, trust, this.store.stretches);
      } catch (error) {
        if (error instanceof Halt) this.heedOwn(error);
        else if (!isPassing(error) && !(error instanceof OwnDamage)) throw error;
        this.options.log(`cannot replay the earlier batches from ${relay.address}: ${error.message}`);
      }
      askAt = performance.now() + pauseMs;
    }
  }

  /** Only the first tree knows enough of the present to tell a thief's evidence. */
  private heedOwn(halt: Halt): void {
    try {
      this.auditor?.heed(halt.evidence);
    } catch (error) {
      if (error instanceof Halt) this.enterHalt(halt);
      else if (!isPassing(error)) throw error;
    }
  }

  /** Apart from the outbox, so that a long absence does not delay the newest cosignature. */
  private async sendOlder(relay: Relay): Promise<void> {
    const { signal } = this.stopping;
    while (!signal.aborted) {
      await this.pause(GAP_CHECK_MS);
      try {
        for (const stretch of [...this.goingBack.stretches, ...this.store.stretches].reverse())
          await fillGaps(relay, stretch, this.options.identity, this.firstBatch(), signal);
      } catch (error) {
        // A relay may be down, and one of release 0.3.0 cannot be asked.
        if (error instanceof Refusal) this.options.log(`cannot cosign again for ${relay.address}: ${error.message}`);
        else if (!(error instanceof FeedError)) throw error;
      }
    }
  }

  private position(): string {
    const { header } = this.store;
    return formatJson({
      state: this.state,
      batch: header?.batch ?? null,
      root: header && toHex(header.postRoot),
      header: header && toHex(header.bytes),
      detail: this.detail?.slice(0, 300) ?? null,
      is_unconfirmed: this.isUnconfirmed,
    });
  }

  private async report(outbox: Outbox): Promise<void> {
    const { signal } = this.stopping;
    let hasEvidence = false;
    while (!signal.aborted) {
      const interval = this.pause(REPORT_MS);
      try {
        await outbox.send("/v1/reports", this.position(), signal);
        if (!this.halt) await outbox.flush(this.halting.signal);
        else if (!hasEvidence) hasEvidence = await this.postEvidence(outbox, this.halt);
      } catch (error) {
        if (!isPassing(error)) throw error;
        outbox.lostTouch();
        hasEvidence = false;
      }
      await interval;
    }
  }

  private async postEvidence(outbox: Outbox, halt: Halt): Promise<true> {
    try {
      await outbox.send("/v1/evidence", halt.evidence, this.stopping.signal);
    } catch (error) {
      if (!hasStatus(error, 400, 413)) throw error;
      this.options.log(`the evidence was refused: ${String(error)}`);
    }
    return true;
  }
}

/** Audits a live cluster until `signal` aborts. After a halt it keeps running, only to report that. */
export async function runAuditor(options: AuditorOptions, signal: AbortSignal): Promise<void> {
  await new Service(options).run(signal);
}
