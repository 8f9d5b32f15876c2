import { unlessRefused } from "../verifier/refusal.js";
import type { Assets } from "./assets.js";
import { badSliceEvidence } from "./evidence.js";
import { loadPiece, type Piece } from "./piece.js";
import type { Published } from "./published.js";
import { applyDelta, decodeDelta } from "./replay.js";

/** A slice that does not replay. The evidence, which is still to be judged, is null if none can be made. */
export interface Failure {
  slice: number;
  evidence: Uint8Array | null;
}

export type Deltas = ReadonlyMap<number, Uint8Array>;

/** The trees of some slices, wherever they are held. `assets` is null for the blind form. */
export interface Trees {
  /** Refuses an invalid piece. */
  load(published: Published, slice: number, bytes: Uint8Array, assets: Assets | null): void | Promise<void>;
  /** Replays a batch, and gives the slices that fail. It changes nothing until `commit`. */
  stage(published: Published, deltas: Deltas, assets: Assets | null): Failure[] | Promise<Failure[]>;
  commit(): void;
  close(): void | Promise<void>;
}

/** Trees on this thread. */
export class Shard implements Trees {
  private staged = new Map<number, Piece>();

  constructor(private readonly pieces = new Map<number, Piece>()) {}

  load(published: Published, slice: number, bytes: Uint8Array, assets: Assets | null): void {
    this.pieces.set(slice, loadPiece(published, slice, bytes, assets));
  }

  stage(published: Published, deltas: Deltas, assets: Assets | null): Failure[] {
    this.staged = new Map();
    for (const [slice, bytes] of deltas) {
      const piece = this.pieces.get(slice) as Piece;
      const delta = decodeDelta(published, slice, bytes, assets);
      const state = typeof delta === "string" ? delta : unlessRefused(() => applyDelta(piece.state, delta));
      if (state === null || typeof state === "string")
        return [{ slice, evidence: unlessRefused(() => badSliceEvidence(piece, published, slice, bytes, assets)) }];
      this.staged.set(slice, { published, state });
    }
    return [];
  }

  commit(): void {
    for (const [slice, piece] of this.staged) this.pieces.set(slice, piece);
  }

  close(): void {
    this.pieces.clear();
    this.staged.clear();
  }
}
