import { concat, equal, preamble, ZEROS } from "./bytes.js";
import { bitOf, innerHash, leafHash } from "./commitment.js";
import { Reader } from "./reader.js";
import { demand, Refusal } from "./refusal.js";
import type { Steps } from "./steps.js";

export const NODE = { empty: 0, hidden: 1, leaf: 2, inner: 3 } as const;

export type ProofNode = { hash: Uint8Array } & (
  | { kind: "empty" | "hidden" }
  | { kind: "leaf"; path: Uint8Array; valueHash: Uint8Array }
  | { kind: "inner"; left: ProofNode; right: ProofNode }
);

function* readNode(reader: Reader, turns: number[]): Steps<ProofNode> {
  switch (reader.number(1)) {
    case NODE.empty:
      return { kind: "empty", hash: ZEROS };
    case NODE.hidden: {
      const hash = reader.bytes(32);
      demand(!equal(hash, ZEROS), "a hidden node's hash is zeros");
      return { kind: "hidden", hash };
    }
    case NODE.leaf: {
      const path = reader.bytes(32);
      const valueHash = reader.bytes(32);
      const isInPlace = turns.every((turn, depth) => bitOf(path, depth) === turn);
      demand(isInPlace, "a leaf is not where its path leads", "false");
      return { kind: "leaf", path, valueHash, hash: yield* leafHash(path, valueHash) };
    }
    case NODE.inner: {
      demand(turns.length < 256, "an inner node is at depth 256");
      const left = yield* readNode(reader, [...turns, 0]);
      const right = yield* readNode(reader, [...turns, 1]);
      const kinds = [left.kind, right.kind];
      const mayHoldTwo = !kinds.includes("empty") || kinds.includes("inner") || kinds.includes("hidden");
      demand(mayHoldTwo, "an inner node holds fewer than two entries");
      return { kind: "inner", left, right, hash: yield* innerHash(left.hash, right.hash) };
    }
    default:
      throw new Refusal("a proof node is of an unknown kind");
  }
}

/** Decodes a proof or a witness, whose top node is reached by `turns` from the root. */
export function* decodeProofTree(bytes: Uint8Array, turns: number[]): Steps<ProofNode> {
  const reader = new Reader(bytes);
  reader.preamble("P");
  const top = yield* readNode(reader, turns);
  reader.end();
  return top;
}

/** `values` has each path's value hash, or null where it is absent. */
export function* verifyProof(
  root: Uint8Array,
  paths: readonly Uint8Array[],
  proof: Uint8Array,
): Steps<{ values: (Uint8Array | null)[]; tree: ProofNode }> {
  demand(paths.length > 0 && paths.every((path) => path.length === 32), "a proof is for one or more 32-byte paths");
  const top = yield* decodeProofTree(proof, []);
  demand(equal(top.hash, root), "the proof does not lead to the root", "false");

  const values = paths.map((): Uint8Array | null => null);
  const walk = (node: ProofNode, depth: number, entering: [number, Uint8Array][]): void => {
    if (node.kind === "empty") return;
    if (node.kind === "hidden") demand(entering.length === 0, "the proof hides a node that a path enters", "false");
    else demand(entering.length > 0, "the proof shows a node that no path enters", "false");
    if (node.kind === "leaf") {
      for (const [index, path] of entering) if (equal(path, node.path)) values[index] = node.valueHash;
    } else if (node.kind === "inner") {
      const turning = (turn: number) => entering.filter(([, path]) => bitOf(path, depth) === turn);
      walk(node.left, depth + 1, turning(0));
      walk(node.right, depth + 1, turning(1));
    }
  };
  walk(top, 0, [...paths.entries()]);
  return { values, tree: top };
}

/** The proof for some of the paths that a checked tree shows. */
export function narrowProof(tree: ProofNode, paths: readonly Uint8Array[]): Uint8Array {
  const parts = [preamble("P")];
  const write = (node: ProofNode, depth: number, entering: readonly Uint8Array[]): void => {
    if (node.kind === "empty") {
      parts.push(Uint8Array.of(NODE.empty));
    } else if (node.kind === "leaf" && entering.length > 0) {
      parts.push(Uint8Array.of(NODE.leaf), node.path, node.valueHash);
    } else if (node.kind === "inner" && entering.length > 0) {
      const turning = (turn: number) => entering.filter((path) => bitOf(path, depth) === turn);
      parts.push(Uint8Array.of(NODE.inner));
      write(node.left, depth + 1, turning(0));
      write(node.right, depth + 1, turning(1));
    } else {
      parts.push(Uint8Array.of(NODE.hidden), node.hash);
    }
  };
  write(tree, 0, paths);
  return concat(parts);
}
