import { fromHex, toHex } from "./bytes.js";
import type { Answer, Question, Steps } from "./steps.js";

// Two of the conformance vectors.
const PLAIN = {
  key: "b35b48dceeb8675cd12ade9d75839dfaac4c779d7c073855e65d0aed00637bc8",
  message: "1d",
  signature:
    "5ef9f0bf1556928ebc5fc4e965093130becd2be83cc55199f8351707f4e9bf30" +
    "69fe453b8ab386d14e4084ab74e0f5da35d7ab6393b483c16eb249cc72baef0a",
};
const TRUE_ONLY_WITH_COFACTOR = {
  key: "b35b48dceeb8675cd12ade9d75839dfaac4c779d7c073855e65d0aed00637bc8",
  message: "07",
  signature:
    "004c5f0a72c3c2f7bfc727aebf39bbb5141c8ee8568e1d2915b10e64af28abf0" +
    "d9a2d7794e5f589ca80db69ffb6c772ec5d0bc69d5929d9e3fa91821dd18af0f",
};

/** WebCrypto's types rule out shared memory, which the verifier never makes. */
function unshared(bytes: Uint8Array): Uint8Array<ArrayBuffer> {
  return bytes as Uint8Array<ArrayBuffer>;
}

/** A page meets a signature again while it awaits more, and in the statement that holds its receipt. */
const verdicts = new Map<string, boolean>();
const MOST_VERDICTS = 4096;

async function answer(question: Question): Promise<Answer> {
  if (question.kind === "sha256")
    return new Uint8Array(await crypto.subtle.digest("SHA-256", unshared(question.message)));
  const asked = [question.key, question.signature, question.message].map(toHex).join();
  const verdict = verdicts.get(asked) ?? (await equationHolds(question));
  if (verdicts.size >= MOST_VERDICTS) verdicts.clear();
  verdicts.set(asked, verdict);
  return verdict;
}

async function equationHolds(question: Question & { kind: "ed25519" }): Promise<boolean> {
  const { subtle } = crypto;
  try {
    const key = await subtle.importKey("raw", unshared(question.key), "Ed25519", false, ["verify"]);
    return await subtle.verify("Ed25519", key, unshared(question.signature), unshared(question.message));
  } catch (error) {
    // A browser may refuse a key that is no curve point when it is imported, rather than when it is used.
    if (error instanceof DOMException && error.name === "DataError") return false;
    throw error;
  }
}

/** Runs steps on the browser's own cryptography. Ask `hasStrictEd25519` first. */
export async function runInBrowser<T>(steps: Steps<T>): Promise<T> {
  let step = steps.next();
  while (!step.done) step = steps.next(await answer(step.value));
  return step.value;
}

/** Whether this browser has Ed25519, and checks the very equation that the protocol demands. */
export async function hasStrictEd25519(): Promise<boolean> {
  const accepts = ({ key, message, signature }: typeof PLAIN) =>
    answer({ kind: "ed25519", key: fromHex(key), message: fromHex(message), signature: fromHex(signature) });
  try {
    return (await accepts(PLAIN)) === true && (await accepts(TRUE_ONLY_WITH_COFACTOR)) === false;
  } catch {
    return false;
  }
}
