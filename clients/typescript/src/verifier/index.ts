export { verifyAttestedHeader, type Attested } from "./attested.js";
export { fromHex, toHex } from "./bytes.js";
export { deriveEntry, type Entry } from "./entry.js";
export { verifyProof } from "./proof.js";
export { verifyReceipt, type VerifiedReceipt } from "./receipt.js";
export { Refusal } from "./refusal.js";
export { verifySignature } from "./signature.js";
export { parseTrust, type Trust } from "./trust.js";
