import assert from "node:assert/strict";
import { test } from "node:test";
import { Refusal } from "../src/verifier/index.js";
import { asString, asU64, formatJson, parseJson } from "../src/verifier/json.js";

test("a u64 survives JSON exactly, and digits in strings are left alone", () => {
  const text = '{"batch":18446744073709551615,"note":"a \\" 18446744073709551615"}';
  const parsed = parseJson(text) as object;
  assert.deepEqual(parsed, { batch: 2n ** 64n - 1n, note: 'a " 18446744073709551615' });
  assert.equal(formatJson(parsed), text);
});

test("a repeated field is refused, since a reader could be shown the unchecked one", () => {
  for (const text of ['{"balance":"9","balance":"1"}', '[{"a":{"b":1}, "\\u0061" :\n2}]', '{"":1,"":1}']) {
    assert.throws(() => parseJson(text), /repeated/, text);
  }
  const text = '{"a":{"a":["a",{"a":18446744073709551615}]},"":"\\"a\\":","__proto__":null}';
  assert.equal(Object.keys(parseJson(text) as object).length, 3);
});

test("an object cannot pose as an integer", () => {
  assert.throws(() => parseJson('{"batch":{"\\u0000integer":"7"}}'), Refusal);
});

test("a number that is not plain digits is no integer, and half of a surrogate pair is no text", () => {
  for (const text of ["2.0", "2e0", "-0", "2.0000000000000000001"]) {
    assert.throws(() => asU64(parseJson(text), "batch"), /whole number/, text);
  }
  assert.throws(() => parseJson("02.0"), /not JSON/);
  assert.throws(() => asString(parseJson('"\\ud800"'), "name"), /Unicode/);
});
