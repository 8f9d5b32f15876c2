import { Worker } from "node:worker_threads";
import { Refusal } from "../verifier/refusal.js";
import type { Assets } from "./assets.js";
import type { Published } from "./published.js";
import type { Answer, Call } from "./shard-thread.js";
import { Shard, type Deltas, type Failure, type Trees } from "./shard.js";

/** A batch's garbage then dies young. */
const YOUNG_HEAP_MB = 192;

class Thread {
  readonly worker = new Worker(new URL("./shard-thread.js", import.meta.url), {
    resourceLimits: { maxYoungGenerationSizeMb: YOUNG_HEAP_MB },
  });
  private waiting: ((answer: Answer | Error) => void)[] = [];
  private failure: Error | null = null;

  constructor() {
    const fail = (error: Error) => {
      const failure = (this.failure ??= error);
      for (const settle of this.waiting.splice(0)) settle(failure);
    };
    this.worker.on("message", (answer: Answer) => this.waiting.shift()?.(answer));
    this.worker.on("error", fail).on("exit", () => {
      fail(new Error("a thread that held some slices has ended"));
    });
  }

  async call(method: Call["method"], published: Published, parts: Deltas, assets: Assets | null): Promise<Failure[]> {
    // Copies, since a view would be sent with all of its buffer.
    const slices = new Map([...parts].map(([slice, bytes]) => [slice, new Uint8Array(bytes)]));
    const call: Call = { method, published: new Uint8Array(published.bytes), slices, assets };
    this.worker.postMessage(
      call,
      [...slices.values()].map(({ buffer }) => buffer),
    );
    const answer = this.failure ?? (await new Promise<Answer | Error>((settle) => this.waiting.push(settle)));
    if (answer instanceof Error) throw answer;
    if ("refusal" in answer) throw new Refusal(answer.refusal);
    return answer.failures;
  }
}

/** Trees that are shared out among threads, each with a heap of its own. One that fails ends the auditor. */
class Threads implements Trees {
  private readonly threads: Thread[];

  constructor(count: number) {
    this.threads = Array.from({ length: count }, () => new Thread());
  }

  async load(published: Published, slice: number, bytes: Uint8Array, assets: Assets | null): Promise<void> {
    const thread = this.threads[slice % this.threads.length] as Thread;
    await thread.call("load", published, new Map([[slice, bytes]]), assets);
  }

  async stage(published: Published, deltas: Deltas, assets: Assets | null): Promise<Failure[]> {
    const staging = this.threads.map((thread, place) => {
      const own = [...deltas].filter(([slice]) => slice % this.threads.length === place);
      return thread.call("stage", published, new Map(own), assets);
    });
    return (await Promise.all(staging)).flat();
  }

  commit(): void {
    for (const { worker } of this.threads) worker.postMessage("commit");
  }

  async close(): Promise<void> {
    await Promise.all(this.threads.map(({ worker }) => worker.terminate()));
  }
}

/** With one thread, that is the caller's. They must be closed. */
export function treesOn(threads: number): Trees {
  return threads > 1 ? new Threads(threads) : new Shard();
}
