// What each thread in threads.ts runs: one shard, which answers its parent's calls in turn.
import { parentPort } from "node:worker_threads";
import { decode } from "../verifier/reader.js";
import { Refusal } from "../verifier/refusal.js";
import type { Assets } from "./assets.js";
import { readPublished } from "./published.js";
import { Shard, type Deltas, type Failure } from "./shard.js";

export interface Call {
  method: "load" | "stage";
  published: Uint8Array;
  slices: Deltas;
  assets: Assets | null;
}

export type Answer = { failures: Failure[] } | { refusal: string };

const shard = new Shard();

function answer({ method, slices, assets, ...call }: Call): Answer {
  const published = decode(call.published, readPublished);
  if (method === "stage") return { failures: shard.stage(published, slices, assets) };
  try {
    for (const [slice, bytes] of slices) shard.load(published, slice, bytes, assets);
    return { failures: [] };
  } catch (error) {
    if (error instanceof Refusal) return { refusal: error.message };
    throw error;
  }
}

parentPort?.on("message", (call: Call | "commit") => {
  if (call === "commit") shard.commit();
  else parentPort?.postMessage(answer(call));
});
