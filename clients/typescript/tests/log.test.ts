import assert from "node:assert/strict";
import { once } from "node:events";
import { PassThrough } from "node:stream";
import { test } from "node:test";
import { logTo } from "../src/cli/log.js";

test("an unread log takes bounded memory, and counts what it drops", async () => {
  const stream = new PassThrough();
  const log = logTo(stream);
  for (let line = 0; line < 1000; line++) log("x".repeat(10_000));
  assert.ok(stream.writableLength < 5 << 20);

  let text = "";
  stream.on("data", (chunk: Buffer) => (text += chunk.toString()));
  await once(stream, "drain");
  log("last");
  await once(stream.end(), "end");
  const dropped = Number(/^(\d+) lines were dropped.*\n.* last\n$/m.exec(text)?.[1]);
  assert.equal(text.split("x\n").length - 1 + dropped, 1000);
});
