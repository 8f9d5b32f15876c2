import { concat, preamble } from "../verifier/bytes.js";
import { run } from "../verifier/noble.js";
import { decodeProofTree, NODE, type ProofNode } from "../verifier/proof.js";
import { fromBinary, toBinary, type Binary } from "./digest.js";
import { goesRight, type Change, type Tree } from "./tree.js";

/** Shows each changed path's walk, and each sibling along a deleted path's walk one level deep. */
export function encodeWitness(tree: Tree, sliceBits: number, changes: readonly Change[]): Uint8Array {
  const parts: Binary[] = [];
  const write = (node: Tree, depth: number, entering: readonly Change[], isBesideDelete: boolean): void => {
    if (node === null) {
      parts.push(String.fromCharCode(NODE.empty));
    } else if (node.kind === "hidden" || (entering.length === 0 && !isBesideDelete)) {
      parts.push(String.fromCharCode(NODE.hidden), node.hash);
    } else if (node.kind === "leaf") {
      parts.push(String.fromCharCode(NODE.leaf), node.path, node.valueHash);
    } else {
      parts.push(String.fromCharCode(NODE.inner));
      const left = entering.filter(({ path }) => !goesRight(path, depth));
      const hasDelete = entering.some(({ leaf }) => leaf === null);
      write(node.left, depth + 1, left, hasDelete);
      write(node.right, depth + 1, entering.slice(left.length), hasDelete);
    }
  };
  write(tree, sliceBits, changes, false);
  return concat([preamble("P"), fromBinary(parts.join(""))]);
}

/** Gives each leaf the open record that `records` holds for its path, if any. */
export function decodeWitness(
  bytes: Uint8Array,
  slice: number,
  sliceBits: number,
  records: ReadonlyMap<Binary, Binary>,
): Tree {
  const convert = (node: ProofNode): Tree => {
    const hash = toBinary(node.hash);
    switch (node.kind) {
      case "empty":
        return null;
      case "hidden":
        return { kind: "hidden", hash };
      case "inner":
        return { kind: "inner", hash, left: convert(node.left), right: convert(node.right) };
      case "leaf": {
        const path = toBinary(node.path);
        return { kind: "leaf", hash, path, valueHash: toBinary(node.valueHash), record: records.get(path) ?? null };
      }
    }
  };
  const turns = Array.from({ length: sliceBits }, (_, depth) => (slice >> (sliceBits - 1 - depth)) & 1);
  return convert(run(decodeProofTree(bytes, turns)));
}
