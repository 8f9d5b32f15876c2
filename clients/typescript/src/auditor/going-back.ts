import { freemem } from "node:os";
// Replaying batches from before the auditor joined, if it comes to owe them and they lack receipts. That follows the
// revocation of a stolen key. New batches must not wait, so a second tree does it. That signs nothing: it only adds a
// stretch for the backlog. Nothing is kept on disk, so after a restart it replays whatever still lacks receipts.
import { setImmediate as yieldToOthers } from "node:timers/promises";
import { getHeapStatistics } from "node:v8";
import { equal } from "../verifier/bytes.js";
import { demand } from "../verifier/refusal.js";
import { countsAt, dueFrom, firstBatchOf, type Requirement, type Trust } from "../verifier/trust.js";
import { headersBack } from "./backlog.js";
import { Cosigner, type Run } from "./cosigner.js";
import { Join } from "./join.js";
import type { Relay } from "./relay.js";
import type { Trees } from "./shard.js";
import { readStream } from "./stream.js";
import type { Stretch } from "./stretch.js";
import { treesOn } from "./threads.js";

const NO_STORE = { header: null, headers: [], stretches: [], isRepairing: false };

function isIn(batch: bigint, runs: readonly Run[]): boolean {
  return runs.some(({ from, to }) => from <= batch && batch <= to);
}

/** One answer has only the newest. */
async function allGaps(cosigner: Cosigner, relay: Relay, { from, to }: Run, sliceBits: number): Promise<Run[]> {
  const gaps: Run[] = [];
  for (let batch = to; from <= batch;) {
    const older = await cosigner.gaps(relay, from, { batch, sliceBits });
    if (!older[0] || older[0].from > batch) break;
    gaps.unshift(...older);
    batch = older[0].from - 1n;
  }
  return gaps;
}

export class GoingBack {
  readonly stretches: Stretch[] = [];

  constructor(
    private readonly key: Uint8Array,
    private readonly threads: number,
    private readonly log: (message: string) => void,
    private readonly signal: AbortSignal,
  ) {}

  /** `saved` are the first tree's stretches. Throws a `Halt` on a wrong batch or a fork. */
  async replayOwed(relay: Relay, trust: Trust, saved: readonly Stretch[]): Promise<void> {
    const newest = saved.at(-1);
    if (!newest) return;
    for (let run; (run = await this.findOwed(relay, trust, newest, saved));) {
      const { used_heap_size: used, heap_size_limit: limit } = getHeapStatistics();
      demand(2 * used < limit, "a second tree may not fit: give node a larger --max-old-space-size");
      // New threads have heaps of their own, which only the machine limits.
      demand(
        this.threads === 1 || process.memoryUsage.rss() < freemem(),
        "a second tree may not fit in the free memory",
      );
      this.log(`it goes back to batches ${run.from} to ${run.to}, which receipts need`);
      const trees = treesOn(this.threads);
      const stretch = await this.replay(relay, trust, newest, run, trees).finally(() => trees.close());
      this.stretches.push(stretch);
      this.log(`it has replayed batches ${stretch.since} to ${run.to}`);
    }
  }

  /** The newest run of batches that it has not replayed, and whose ends lack receipts. */
  private async findOwed(relay: Relay, trust: Trust, newest: Stretch, saved: readonly Stretch[]): Promise<Run | null> {
    const groups = trust.auditors.find(({ key }) => equal(key, this.key))?.groups ?? [];
    // With no such group it was enrolled by an earlier release, or began at its first batch.
    if (!groups.some((group) => group.startsWith("needed-from-batch-"))) return null;
    const owed = { from: dueFrom(trust, this.key) ?? 0n, to: newest.since - 1n };
    const gapsOf = (cosigner: Cosigner) => allGaps(cosigner, relay, owed, newest.last.sliceBits);
    const ownGaps = await gapsOf(new Cosigner(this.key, newest.form, this.signal));
    if (ownGaps.length === 0) return null;
    const replayed = [...saved, ...this.stretches].map(({ since, last }) => ({ from: since, to: last.batch }));
    // One that is split into parts counts for nothing here, which at worst costs a replay.
    const others = await Promise.all(
      trust.auditors.map(async (auditor) => ({
        auditor,
        gaps: await gapsOf(new Cosigner(auditor.key, auditor.form, this.signal)),
      })),
    );
    const isMet = ({ atLeast, open, group }: Requirement, batch: bigint) => {
      const counted = others
        .filter(({ auditor, gaps }) => countsAt(auditor, batch) && !isIn(batch, gaps))
        .filter(
          ({ auditor }) => (!open || auditor.form === "open") && (group === null || auditor.groups.includes(group)),
        );
      return new Set(counted.map(({ auditor }) => auditor.name)).size >= atLeast;
    };

    const terms = trust.auditors.map(({ key, lastBatch }) => ({
      from: firstBatchOf(trust, key),
      to: lastBatch ?? owed.to,
    }));
    const spans = [owed, ...ownGaps, ...replayed, ...terms, ...others.flatMap(({ gaps }) => gaps)];
    const edges = [...new Set(spans.flatMap(({ from, to }) => [from, to + 1n]))].sort((a, b) => (a < b ? 1 : -1));
    let run = null as Run | null;
    let to = owed.to;
    for (const from of edges.filter((edge) => isIn(edge, [owed]))) {
      if (!isIn(from, ownGaps) || isIn(from, replayed)) {
        if (run) break;
      } else if (!trust.require.every((requirement) => isMet(requirement, from))) run = { from, to: run?.to ?? to };
      to = from - 1n;
    }
    return run;
  }

  private async replay(
    relay: Relay,
    trust: Trust,
    { form, last }: Stretch,
    { from, to }: Run,
    trees: Trees,
  ): Promise<Stretch> {
    // What the accepted headers descend from.
    let goal = last;
    for await (const [oldest] of headersBack(relay, last, to, this.signal)) goal = oldest ?? goal;
    const auditor = await new Join([relay], trust, form, NO_STORE, 0n, trees, this.signal).run(this.key, from);
    demand(auditor.since <= to, "they are no longer kept");
    if (auditor.header.batch < to) {
      const chunks = relay.stream(`/v1/stream/${form}?from=${auditor.header.batch + 1n}`, this.signal);
      for await (const item of readStream(chunks, auditor.checkPublished.bind(auditor))) {
        if (typeof item === "bigint") demand(item >= to, "the relay has fallen behind");
        else await auditor.accept(item);
        if (auditor.header.batch === to) break;
        await yieldToOthers();
      }
    }
    auditor.observe(goal);
    demand(equal(auditor.header.hash, goal.hash), "replay has not reached the accepted history");
    return auditor.stretch;
  }
}
