import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { ED25519_TORSION_SUBGROUP } from "@noble/curves/ed25519.js";
import { buildSync } from "esbuild";
import { concat, fromHex, toHex, uint, ZEROS } from "../src/verifier/bytes.js";
import { parseJson } from "../src/verifier/json.js";
import { verifySignature } from "../src/verifier/signature.js";
import { launchChromium } from "./chromium.js";
import { readCases, toJson, VECTOR_FILES } from "./vectors.js";
import type * as Subject from "./webcrypto-subject.js";

test("on Chromium's own cryptography, the verifier agrees with every signature, proof and receipt vector", async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage({ offline: true });
  // WebCrypto needs a secure context, which any file is.
  await page.goto(new URL("../../tsconfig.json", import.meta.url).href);
  const entryPoints = [fileURLToPath(new URL("webcrypto-subject.js", import.meta.url))];
  const { outputFiles } = buildSync({ entryPoints, bundle: true, globalName: "subject", write: false });
  await page.addScriptTag({ content: outputFiles.map(({ text }) => text).join("") });

  const operations = new Set<unknown>(["signature", "proof", "receipt"]);
  const cases = VECTOR_FILES.flatMap(readCases);
  const steps = cases
    .flatMap(({ name, steps }) => steps.map((step) => ({ name, ...step })))
    .filter(({ request }) => operations.has(request.op));
  const answers = await page.evaluate(
    (lines) => Promise.all(lines.map((globalThis as unknown as { subject: typeof Subject }).subject.answer)),
    steps.map(({ request }) => toJson(request)),
  );
  assert.deepEqual(new Set(steps.map(({ request }) => request.op)), operations);
  for (const [index, { name, expect }] of steps.entries())
    assert.deepEqual(parseJson(answers[index] ?? ""), expect, name);
  t.diagnostic(`${steps.length} vectors`);
});

test("no encoding of a point of small order, and no unreduced one, reaches the browser", () => {
  const prime = (1n << 255n) - 19n;
  const unreduced = Array.from({ length: 19 }, (_, y) => uint(32, prime + BigInt(y)).reverse());
  const base = fromHex(`58${"66".repeat(31)}`);
  const reachesEquation = (key: Uint8Array, r: Uint8Array) =>
    !verifySignature(key, ZEROS, concat([r, ZEROS])).next().done;
  assert.ok(reachesEquation(base, base));
  for (const point of [...ED25519_TORSION_SUBGROUP.map(fromHex), ...unreduced]) {
    const withOtherSign = point.map((byte, index) => (index === 31 ? byte ^ 0x80 : byte));
    for (const bytes of [point, withOtherSign])
      assert.ok(!reachesEquation(bytes, base) && !reachesEquation(base, bytes), toHex(bytes));
  }
});
