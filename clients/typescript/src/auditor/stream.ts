import { decode } from "../verifier/reader.js";
import { demand } from "../verifier/refusal.js";
import type { Batch } from "./auditor.js";
import { readPublished, type Published } from "./published.js";

export const FRAME = { head: 0, published: 1, assets: 2, slice: 3 };
const PREFIX_BYTES = 5;
const MOST_PAYLOAD_BYTES = 64 << 20;

async function* readFrames(chunks: AsyncIterable<Buffer>): AsyncGenerator<[kind: number, payload: Buffer]> {
  let parts: Buffer[] = [];
  let buffered = 0;
  let needed = PREFIX_BYTES;
  for await (const chunk of chunks) {
    parts.push(chunk);
    buffered += chunk.length;
    // Joining only when a frame is whole keeps a large one from being copied at every chunk.
    if (buffered < needed) continue;
    let rest = Buffer.concat(parts);
    for (;;) {
      needed = PREFIX_BYTES + (rest.length < PREFIX_BYTES ? 0 : rest.readUInt32BE(1));
      demand(needed <= PREFIX_BYTES + MOST_PAYLOAD_BYTES, "a frame is too large");
      if (rest.length < needed) break;
      yield [rest.readUInt8(0), rest.subarray(PREFIX_BYTES, needed)];
      rest = rest.subarray(needed);
    }
    parts = [rest];
    buffered = rest.length;
  }
}

/** Gives whole batches, and the server's newest batch number whenever it says it. */
export async function* readStream(
  chunks: AsyncIterable<Buffer>,
  onPublished: (published: Published) => void,
): AsyncGenerator<Batch | bigint> {
  let published: Published | null = null;
  let assets: Uint8Array | null = null;
  let slices: Uint8Array[] = [];
  for await (const [kind, payload] of readFrames(chunks)) {
    if (kind === FRAME.head) {
      yield decode(payload, (reader) => reader.bigint(8));
    } else if (kind === FRAME.published) {
      demand(published === null, "a batch began inside another");
      // A copy, since the keyring and the pieces keep views of it.
      published = decode(Uint8Array.from(payload), readPublished);
      onPublished(published);
      slices = [];
    } else if (kind === FRAME.assets) {
      assets = payload;
    } else {
      demand(kind === FRAME.slice && published !== null, `a frame of kind ${kind} is out of place`);
      if (slices.push(payload) < published.rows.length) continue;
      yield { published, assets, slices };
      published = null;
    }
  }
}
