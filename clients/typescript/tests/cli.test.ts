import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { okOf, receiptSteps, toJson } from "./vectors.js";

function run(args: string[], input: string | Buffer = "") {
  const main = fileURLToPath(new URL("../src/cli/main.js", import.meta.url));
  return spawnSync(process.execPath, [main, ...args], { input, encoding: "utf8" });
}

test("verify tells a valid receipt, an invalid one and a mistake apart", (t) => {
  const folder = mkdtempSync(join(tmpdir(), "rootbook-"));
  t.after(() => {
    rmSync(folder, { recursive: true });
  });
  const step = receiptSteps().find(okOf);
  assert.ok(step);
  const trust = join(folder, "trust.json");
  writeFileSync(trust, toJson(step.request.trust));

  const valid = run(["verify", "--trust", trust, "-"], toJson(step.request.receipt));
  assert.deepEqual([valid.status, JSON.parse(valid.stdout)], [0, okOf(step)]);
  const invalid = run(
    ["verify", "--trust", trust, "-"],
    toJson({ ...(step.request.receipt as object), balance: "77" }),
  );
  assert.deepEqual([invalid.status, invalid.stdout], [1, ""]);
  assert.equal(run(["verify", "-"]).status, 2);

  const receipt = join(folder, "receipt.json");
  writeFileSync(trust, `\uFEFF${toJson(step.request.trust)}`);
  writeFileSync(receipt, `\uFEFF${toJson(step.request.receipt)}`);
  assert.equal(run(["verify", "--trust", trust, receipt]).status, 0);
  const other = run(["verify", "--trust", trust, "-"], Buffer.from([0x22, 0xff, 0x22]));
  assert.deepEqual([other.status, other.stderr], [1, "refused: the file is not UTF-8\n"]);
});

test("conform answers each line, even a bad one", () => {
  const { status, stdout } = run(["conform"], '{"op":"root","leaves":[]}\nnonsense\n{"op":"other"}\n');
  const kinds = stdout
    .trimEnd()
    .split("\n")
    .flatMap((line) => Object.keys(JSON.parse(line) as object));
  assert.deepEqual([status, kinds], [0, ["ok", "refused", "unsupported"]]);
});
