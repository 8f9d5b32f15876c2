import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { COMMITTED_PAGE } from "./visit.js";

test("the committed page is what the source builds", () => {
  const built = readFileSync(new URL("../rootbook.html", import.meta.url));
  assert.ok(built.equals(readFileSync(COMMITTED_PAGE)), "run `npm run build`, and commit the page");
});
