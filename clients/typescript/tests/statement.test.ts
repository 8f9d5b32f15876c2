import assert from "node:assert/strict";
import { test } from "node:test";
import { utf8 } from "../src/verifier/bytes.js";
import { parseTrust } from "../src/verifier/index.js";
import { formatJson, parseJson } from "../src/verifier/json.js";
import { run } from "../src/verifier/noble.js";
import { unlessRefused } from "../src/verifier/refusal.js";
import { StatementReader } from "../src/verifier/statement-stream.js";
import { checkStatement } from "../src/verifier/statement.js";
import { statementSummary } from "../src/verifier/summary.js";
import { okOf, readCases, toJson, type Step } from "./vectors.js";

const STEPS = readCases("optional/account-statements.jsonl").flatMap(({ steps }) => steps);

function verdict({ request }: Step, text: string, pieceBytes: number): unknown {
  return unlessRefused(() => {
    const bytes = utf8(text);
    const reader = new StatementReader();
    for (let at = 0; at < bytes.length; at += pieceBytes) reader.feed(bytes.subarray(at, at + pieceBytes));
    const { fields, list, linesDigest } = reader.end();
    const openingTrust = parseTrust(request.opening_trust ?? request.trust);
    const checked = run(checkStatement(parseTrust(request.trust), fields, list, linesDigest, openingTrust));
    assert.deepEqual(fields.changes, [], "the lines are not kept");
    return parseJson(formatJson(statementSummary(checked)));
  });
}

test("a statement read in pieces gets the vectors' verdict", () => {
  STEPS.forEach((step, index) => {
    const text = `\uFEFF${toJson(step.request.statement)}`;
    assert.deepEqual(verdict(step, text, [1, 97, 1 << 20][index % 3] ?? 1), okOf(step), `case ${index}`);
  });
});

test("lines that are read in pieces must still be JSON", () => {
  const step = STEPS[0] as Step;
  const text = toJson(step.request.statement);
  for (const broken of [
    text.replace('},{"asset":"ETH"', '}{"asset":"ETH"'),
    text.replace('"changes":[', '"changes":[,'),
    text.replace('"changes":[', '"changes":[],"changes":['),
    text.replace(/}$/, ',"changes":[]}'),
    text.slice(0, text.indexOf("time_ms")),
  ]) {
    for (const pieceBytes of [1, 1 << 20]) assert.equal(verdict(step, broken, pieceBytes), null);
  }
});
