// Checks a receipt or a statement that the user gives.
import { TooFewCosigners, UnlistedSigner } from "../verifier/attested.js";
import { asObject, asU64, parseJson } from "../verifier/json.js";
import { verifyReceipt } from "../verifier/receipt.js";
import { Refusal, unlessRefused } from "../verifier/refusal.js";
import { verifyStatement } from "../verifier/statement.js";
import { runInBrowser } from "../verifier/webcrypto.js";
import { blameOutdated, underFileOf } from "./earlier-trust.js";
import { Failure } from "./failure.js";
import type { Receipt } from "./receipts.js";
import type { Result } from "./result.js";
import type { TrustFile } from "./trust-file.js";

async function checkReceipt(receipt: Receipt, inUse: TrustFile): Promise<Result> {
  const batch = unlessRefused(() => asU64(receipt.batch, "batch")) ?? 0n;
  try {
    const [proven, trustFile] = await underFileOf(batch, inUse, (trust) => runInBrowser(verifyReceipt(trust, receipt)));
    return { proven, receipt, trustFile, subject: "file" };
  } catch (error) {
    // Damage breaks the JSON. A whole receipt with a field that cannot be read has been edited.
    const isEdited = error instanceof Refusal && error.kind === "malformed" && receipt.version === 1;
    throw isEdited && "proof" in receipt ? new Refusal(error.message, "false") : error;
  }
}

function blameOpening(error: unknown): never {
  const isOfItsAge =
    error instanceof UnlistedSigner ||
    error instanceof TooFewCosigners ||
    (error instanceof Failure && error.kind === "new trust file");
  throw isOfItsAge ? new Failure("opening untrusted", error.message) : error;
}

/** Both of its receipts have passed by now. */
function blameSigners(error: unknown): never {
  throw error instanceof Refusal && error.kind === "untrusted"
    ? new Failure("unsigned statement", error.message)
    : error;
}

async function checkStatement(fields: Receipt, inUse: TrustFile): Promise<Result> {
  try {
    const { trustFile } = await checkReceipt(asObject(fields.closing_receipt, "the closing receipt"), inUse);
    const opening = await checkReceipt(asObject(fields.opening_receipt, "the opening receipt"), inUse).catch(
      blameOpening,
    );
    const statement = await runInBrowser(verifyStatement(trustFile.trust, fields, opening.trustFile.trust)).catch(
      blameSigners,
    );
    return { proven: statement.to, receipt: fields, trustFile, subject: "file", statement };
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    const isEdited = error.kind === "malformed" && fields.version === 1 && "signatures" in fields;
    throw isEdited || error.kind === "false" ? new Failure("false statement", error.message) : error;
  }
}

export async function checkSavedFile(text: string | Failure, inUse: TrustFile): Promise<Result> {
  if (text instanceof Failure) throw text;
  const fields = asObject(parseJson(text), "the receipt");
  try {
    return await ("opening_receipt" in fields ? checkStatement(fields, inUse) : checkReceipt(fields, inUse));
  } catch (error) {
    throw blameOutdated(inUse, error);
  }
}
