import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type * as Verifier from "../src/verifier/index.js";
import { launchChromium } from "./chromium.js";
import { okOf, receiptSteps, toJson } from "./vectors.js";

test("the bundle judges every receipt vector in Chromium, with no network", async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage({ offline: true });

  const steps = receiptSteps();
  const inputs = steps.map(({ request }) => ({ trust: toJson(request.trust), receipt: toJson(request.receipt) }));
  const bundle = readFileSync(new URL("../rootbook.browser.js", import.meta.url), "utf8");
  const outcomes = await page.evaluate(
    async ({ bundle, inputs }) => {
      const url = URL.createObjectURL(new Blob([bundle], { type: "text/javascript" }));
      const { parseTrust, verifyReceipt, Refusal } = (await import(url)) as typeof Verifier;
      return inputs.map(({ trust, receipt }) => {
        try {
          const verified = verifyReceipt(parseTrust(trust), receipt);
          return { ...verified, batch: Number(verified.batch) };
        } catch (error) {
          if (error instanceof Refusal) return null;
          throw error;
        }
      });
    },
    { bundle, inputs },
  );
  assert.deepEqual(outcomes, steps.map(okOf));
  assert.ok(outcomes.includes(null) && outcomes.some(Boolean), "there must be both valid and invalid receipts");
});
