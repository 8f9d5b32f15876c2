// Runs in the browser: the conformance operations, on the very code and cryptography that the page uses.
import { toHex } from "../src/verifier/bytes.js";
import { asBytes, asList, asObject, formatJson, parseJson } from "../src/verifier/json.js";
import { verifyProof } from "../src/verifier/proof.js";
import { verifyReceipt } from "../src/verifier/receipt.js";
import { demand, Refusal } from "../src/verifier/refusal.js";
import { verifySignature } from "../src/verifier/signature.js";
import type { Steps } from "../src/verifier/steps.js";
import { summary } from "../src/verifier/summary.js";
import { parseTrust } from "../src/verifier/trust.js";
import { runInBrowser } from "../src/verifier/webcrypto.js";

function* perform(request: Record<string, unknown>): Steps<object> {
  const bytes = (name: string) => asBytes(request[name], name);
  if (request.op === "receipt") return summary(yield* verifyReceipt(parseTrust(request.trust), request.receipt));
  if (request.op === "proof") {
    const paths = asList(request.paths, "paths").map((path) => asBytes(path, "a path"));
    const { values } = yield* verifyProof(bytes("root"), paths, bytes("proof"));
    return { values: values.map((value) => value && toHex(value)) };
  }
  demand(yield* verifySignature(bytes("key"), bytes("message"), bytes("signature")), "the signature is wrong");
  return {};
}

export async function answer(line: string): Promise<string> {
  try {
    return `{"ok":${formatJson(await runInBrowser(perform(asObject(parseJson(line), "a request"))))}}`;
  } catch (error) {
    if (error instanceof Refusal) return '"refused"';
    throw error;
  }
}
