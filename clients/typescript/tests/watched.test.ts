import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { watched } from "../src/cli/watched.js";

test("a watched file that is missing or half copied leaves the last value", (t) => {
  const folder = mkdtempSync(join(tmpdir(), "rootbook-"));
  t.after(() => {
    rmSync(folder, { recursive: true });
  });
  const path = join(folder, "list.json");
  writeFileSync(path, "[1]");
  const list = watched(
    path,
    (content): unknown => JSON.parse(content.toString()),
    () => undefined,
  );
  const first = list();
  writeFileSync(path, "[");
  assert.equal(list(), first);
  rmSync(path);
  assert.equal(list(), first);
  writeFileSync(path, "[2]");
  assert.deepEqual(list(), [2]);
});
