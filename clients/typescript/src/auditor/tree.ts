import { demand, Refusal } from "../verifier/refusal.js";
import { digestPair, ZERO_DIGEST, type Binary } from "./digest.js";

export interface Leaf {
  readonly kind: "leaf";
  readonly hash: Binary;
  readonly path: Binary;
  readonly valueHash: Binary;
  /** The entry's open record, which evidence must quote. Null in the blind form. */
  readonly record: Binary | null;
}

/**
 * An immutable sparse Merkle tree. An update shares all that it does not touch, so the state before a
 * batch survives until the batch is accepted, and a bad one needs no undoing. Only a witness has
 * hidden nodes.
 */
export type Tree =
  | null
  | Leaf
  | { readonly kind: "inner"; readonly hash: Binary; readonly left: Tree; readonly right: Tree }
  | { readonly kind: "hidden"; readonly hash: Binary };

export interface Change {
  readonly path: Binary;
  /** Null deletes the entry. */
  readonly leaf: Leaf | null;
}

export function makeLeaf(path: Binary, valueHash: Binary, record: Binary | null): Leaf {
  return { kind: "leaf", hash: digestPair(0, path, valueHash), path, valueHash, record };
}

export function hashOf(tree: Tree): Binary {
  return tree === null ? ZERO_DIGEST : tree.hash;
}

export function goesRight(path: Binary, depth: number): boolean {
  return (path.charCodeAt(depth >> 3) & (0x80 >> (depth & 7))) !== 0;
}

export function find(tree: Tree, depth: number, path: Binary): Leaf | null {
  let node = tree;
  for (let level = depth; node?.kind === "inner"; level++) node = goesRight(path, level) ? node.right : node.left;
  if (node?.kind === "hidden") throw new Refusal("the witness hides a changed path");
  return node?.path === path ? node : null;
}

function join(left: Tree, right: Tree): Tree {
  if (left === null || right === null) {
    const only = left ?? right;
    if (only === null || only.kind === "leaf") return only;
    demand(only.kind !== "hidden", "the witness hides a subtree that may be lifted");
  }
  return { kind: "inner", hash: digestPair(1, hashOf(left), hashOf(right)), left, right };
}

/** Hashes each touched node once. Paths must rise strictly and share their first `topDepth` bits. */
export function update(tree: Tree, topDepth: number, changes: readonly Change[]): Tree {
  const visit = (node: Tree, depth: number, start: number, end: number): Tree => {
    if (start === end) return node;
    if (node?.kind === "hidden") throw new Refusal("the witness hides a changed path");
    if (end - start === 1 && node?.kind !== "inner") {
      const change = changes[start] as Change;
      if (node === null || node.path === change.path) return change.leaf;
    }

    let left: Tree = null;
    let right: Tree = null;
    if (node?.kind === "inner") ({ left, right } = node);
    else if (node !== null && goesRight(node.path, depth)) right = node;
    else left = node;

    let middle = start;
    while (middle < end && !goesRight((changes[middle] as Change).path, depth)) middle++;
    return join(visit(left, depth + 1, start, middle), visit(right, depth + 1, middle, end));
  };
  return visit(tree, topDepth, 0, changes.length);
}
