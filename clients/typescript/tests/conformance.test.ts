import assert from "node:assert/strict";
import { test } from "node:test";
import { judgeEvidence, Keyring } from "../src/auditor/index.js";
import { Conformance } from "../src/cli/conform.js";
import { fromHex, parseTrust, Refusal } from "../src/verifier/index.js";
import { parseJson } from "../src/verifier/json.js";
import { readCases, toJson, VECTOR_FILES } from "./vectors.js";

for (const file of [
  ...VECTOR_FILES,
  "joint/receipts.jsonl",
  "joint/shapes.jsonl",
  "optional/account-statements.jsonl",
]) {
  test(`the vectors in ${file}`, async () => {
    for (const { name, steps } of readCases(file)) {
      const session = new Conformance();
      for (const { request, expect } of steps) {
        const answer = parseJson(await session.answer(toJson(request))) as Record<string, string>;
        if (expect === "refused") {
          assert.deepEqual(Object.keys(answer), ["refused"], name);
        } else if ("ok" in expect) {
          assert.deepEqual(answer, expect, name);
        } else {
          const keyring = Keyring.of(parseTrust(steps[0]?.request.trust));
          const evidence = fromHex(answer.halted ?? "");
          const { fault, rule } = judgeEvidence(keyring, evidence);
          assert.equal(rule ?? fault, expect.halted.fault, name);
          assert.throws(() => judgeEvidence(keyring, evidence.subarray(0, -1)), Refusal, name);
        }
      }
    }
  });
}
