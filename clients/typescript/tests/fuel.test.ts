import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { createRequire } from "node:module";
import { test } from "node:test";
import { okOf, readCases } from "./vectors.js";

interface FuelTree {
  root: string;
  update(key: string, value: string): void;
  delete(key: string): void;
}

// The package's own declarations do not resolve under Node's module rules.
const { SparseMerkleTree } = createRequire(import.meta.url)("@fuel-ts/merkle") as {
  SparseMerkleTree: new () => FuelTree;
};

const OPEN_SLICE_PREFIX = 53;
const RECORD = 50;

// Decoded here, so that none of this package's code stands between the vectors and Fuel's tree.
function assetNames(hex: string): Buffer[] {
  const list = Buffer.from(hex, "hex");
  const names: Buffer[] = [];
  for (let at = 8; at < list.length; at += 1 + list.readUInt8(at))
    names.push(list.subarray(at + 1, at + 1 + list.readUInt8(at)));
  return names;
}

function applySlice(tree: FuelTree, slice: Buffer, names: Buffer[]): void {
  for (let at = OPEN_SLICE_PREFIX; at < slice.length; at += RECORD) {
    const tag = slice.subarray(at, at + 32);
    const amount = slice.subarray(at + 34, at + RECORD);
    const value = Buffer.concat([tag.subarray(0, 16), amount, names[slice.readUInt16BE(at + 32)] as Buffer]);
    // This library hashes values but takes keys as they are, so its key is the tag's hash.
    const key = `0x${createHash("sha256").update(tag).digest("hex")}`;
    if (amount.every((byte) => byte === 0)) tree.delete(key);
    else tree.update(key, `0x${value.toString("hex")}`);
  }
}

test("@fuel-ts/merkle reproduces every root of the open golden chains", () => {
  const roots = new Set<string>();
  for (const { name, steps } of readCases("golden-chains.jsonl").filter(
    ({ steps }) => steps[0]?.request.form === "open",
  )) {
    const tree = new SparseMerkleTree();
    for (const step of steps) {
      const { pieces, slices, assets } = step.request;
      for (const slice of (pieces ?? slices) as string[])
        applySlice(tree, Buffer.from(slice, "hex"), assetNames(assets as string));
      assert.equal(tree.root.slice(2), okOf(step)?.root, name);
      roots.add(tree.root);
    }
  }
  assert.ok(roots.size > 3, "the chains must have entries");
});
