import { equal, sized } from "../verifier/bytes.js";
import { decode } from "../verifier/reader.js";
import { demand, unlessRefused } from "../verifier/refusal.js";
import type { Form } from "../verifier/trust.js";
import { assetsAfter, type Assets } from "./assets.js";
import { digest, fromBinary, toBinary, type Binary } from "./digest.js";
import { EVIDENCE, Halt, haltFor } from "./evidence.js";
import { follows, readSignedHeader, type SignedHeader } from "./header.js";
import type { Identity } from "./identity.js";
import { judgeEvidence, placeOf, type Place } from "./judge.js";
import type { Keyring } from "./keyring.js";
import { isCoherent, rowOf, type Published } from "./published.js";
import type { Failure, Trees } from "./shard.js";
import { cosign, type Stretch } from "./stretch.js";

/** Replay failed but its evidence is unfounded, so the damage is in the auditor's own state. */
export class OwnDamage extends Error {
  override name = "OwnDamage";
}

export interface Batch {
  published: Published;
  /** Null for the blind form. */
  assets: Uint8Array | null;
  slices: readonly Uint8Array[];
}

/** Section 5 of the spec for every slice, with no input or output of its own. */
export class Auditor {
  /** Where replay began, before which nothing can be cosigned. */
  since: bigint;
  private last: Published;
  private readonly loadedAt: readonly bigint[];
  private halt: Halt | null = null;
  private newestSeen: SignedHeader | null = null;
  private readonly held = new Map<bigint, Binary>();

  /**
   * @param pieces The batch of each slice in `trees`. Replay starts from the oldest, and takes in the others as it passes them.
   * @param headersKept How many batches back a fork is still noticed.
   */
  constructor(
    private keyring: Keyring,
    private readonly form: Form,
    private readonly trees: Trees,
    pieces: readonly Published[],
    private readonly headersKept = Infinity,
  ) {
    demand(pieces.length > 0, "there are no pieces");
    this.loadedAt = pieces.map(({ header }) => header.batch);
    const batches = [...new Set(pieces)];
    for (const published of batches) {
      demand(published.rows.length === pieces.length, "there must be one piece for each slice");
      keyring.checkHeader(published.header);
      this.hold(published.header);
      if (!isCoherent(published)) throw haltFor("incoherent", published.header.batch, [published.bytes]);
    }
    this.last = batches.reduce((a, b) => (b.header.batch < a.header.batch ? b : a));
    this.since = batches.reduce((newest, { header }) => (header.batch > newest ? header.batch : newest), 0n);
    this.keyring = keyring.introducedBy(this.header);
  }

  /** The last accepted header. */
  get header(): SignedHeader {
    return this.last.header;
  }

  /** Throws the `Halt`, if there has been one. */
  demandRunning(): void {
    if (this.halt) throw this.halt;
  }

  /** Refuses a header that is not trusted or is a thief's, and halts if it is a fork. */
  observe(header: SignedHeader): void {
    this.demandRunning();
    this.keyring.checkHeader(header);
    this.compare(header);
  }

  /** Halts on another's evidence if it holds, and leaves no sound batch to be cosigned. Refuses it if it is unfounded. */
  heed(evidence: Uint8Array): void {
    const place = placeOf(evidence);
    if (place && (this.isAThiefs(place) || place.faulty.batch > this.header.batch + 1n)) return;
    throw this.stop(new Halt(`${judgeEvidence(this.keyring, evidence).fault}, by a relay's evidence`, evidence));
  }

  private isAThiefs({ kind, first, faulty }: Place): boolean {
    // Replay shows a fault in its own headers, but not one in another form.
    const isInHeaders = kind !== EVIDENCE["bad assets"] && kind !== EVIDENCE["bad slice"];
    // A thief can set a true header beside their own, but cannot have a true one name it.
    // Nor is this auditor's own last header in doubt.
    const followsOwn = kind === EVIDENCE["broken link"] && equal(first.message, this.header.message);
    const accused = isInHeaders && !followsOwn ? [first, faulty] : [faulty];
    if (!accused.some(({ keyId }) => this.keyring.isStolen(keyId))) return false;
    const hasLeftTheKey = accused.every(({ keyId }) => !equal(keyId, this.header.keyId));
    return hasLeftTheKey || (isInHeaders && this.keyring.isUnderAKeyInUse(this.newestSeen ?? this.header));
  }

  private compare(header: SignedHeader): void {
    const held = this.held.get(header.batch);
    if (held !== undefined && !held.startsWith(toBinary(header.message))) {
      const first = decode(fromBinary(held), readSignedHeader);
      this.keyring.refuseAThiefs(first, header, this.newestSeen ?? first);
      throw this.stop(haltFor("fork", header.batch, [first.bytes, header.bytes]));
    }
    if (header.batch > (this.newestSeen?.batch ?? -1n)) this.newestSeen = header;
  }

  private hold(header: SignedHeader): void {
    this.compare(header);
    this.held.set(header.batch, toBinary(header.bytes));
  }

  /**
   * Binds the auditor to what it accepted before it joined. It must cosign nothing before the last of those.
   * That one is taken first, since its key tells whether an earlier fork is a thief's.
   */
  resume(accepted: readonly SignedHeader[], stretch: Stretch | undefined): void {
    for (const header of [...accepted].reverse()) this.hold(header);
    const isUnbroken = stretch?.form === this.form && this.since <= stretch.last.batch;
    if (isUnbroken && stretch.since < this.since) this.since = stretch.since;
  }

  /** Takes up the keys that they lead to, or none if the list is not trusted. */
  learn(handovers: readonly SignedHeader[]): void {
    this.keyring = unlessRefused(() => this.keyring.withHandovers(handovers)) ?? this.keyring;
  }

  /** Drops every key that it has learnt, since the one that led to it may be retired. */
  trustOnly(keyring: Keyring): void {
    this.keyring = keyring;
  }

  /** Steps 1 to 4, which the slices must not hold up. */
  checkPublished(published: Published): void {
    const [a, b] = [this.header, published.header];
    this.observe(b);
    demand(b.batch === a.batch + 1n, `expected batch ${a.batch + 1n}, not ${b.batch}`);
    if (!follows(b, a)) throw this.stop(haltFor("broken link", b.batch, [a.bytes, b.bytes]));
    if (!isCoherent(published)) throw this.stop(haltFor("incoherent", b.batch, [published.bytes]));
  }

  /** Steps 1 to 7. Throws a `Refusal`, a `Halt` or `OwnDamage`, and then the state is as it was. One at a time. */
  async accept({ published, assets, slices }: Batch): Promise<void> {
    this.checkPublished(published);
    const b = published.header;
    const names = this.form === "open" ? this.checkAssets(assets, b) : null;
    demand(slices.length === this.loadedAt.length, "the number of slices is wrong");
    for (const [slice, bytes] of slices.entries()) {
      demand(digest(bytes) === rowOf(published, slice)[this.form], `slice ${slice} does not have the table's digest`);
    }

    const due = [...slices.entries()].filter(([slice]) => (this.loadedAt[slice] as bigint) < b.batch);
    const failures = await this.trees.stage(published, new Map(due), names);
    // Another task may have halted it meanwhile.
    this.demandRunning();
    this.judge(failures, b.batch);
    this.trees.commit();
    this.last = published;
    this.keyring = this.keyring.introducedBy(b);
    this.held.set(b.batch, toBinary(b.bytes));
    if (b.batch > this.headersKept) this.held.delete(b.batch - BigInt(this.headersKept));
  }

  /** What has been replayed, up to the last accepted header. */
  get stretch(): Stretch {
    this.demandRunning();
    demand(this.header.batch >= this.since, "replay has not yet reached the newest piece");
    return { form: this.form, since: this.since, last: this.header };
  }

  /** Cosigns the last accepted header, which the caller must first make durable. */
  cosign(identity: Identity): Uint8Array {
    return cosign(this.stretch, identity);
  }

  private checkAssets(bytes: Uint8Array | null, b: SignedHeader): Assets {
    demand(bytes !== null, "an open auditor needs the asset list");
    const names = assetsAfter(bytes, this.header, b);
    if (names === null) throw this.stop(haltFor("bad assets", b.batch, [this.header.bytes, b.bytes, sized(bytes)]));
    return names;
  }

  /** Damage to one slice must not hide the evidence of another. */
  private judge(failures: readonly Failure[], batch: bigint): void {
    for (const { slice, evidence } of failures) {
      const verdict = evidence && unlessRefused(() => judgeEvidence(this.keyring, evidence));
      if (verdict) throw this.stop(new Halt(`bad slice ${slice} at batch ${batch}: ${verdict.rule ?? ""}`, evidence));
    }
    if (failures[0]) throw new OwnDamage(`this auditor's copy of slice ${failures[0].slice} is damaged`);
  }

  private stop(halt: Halt): Halt {
    this.halt = halt;
    return halt;
  }
}
