export { Keyring } from "./keyring.js";
export { Identity } from "./identity.js";
export { judgeEvidence, type Verdict } from "./judge.js";
export { runAuditor, type AuditorOptions } from "./service.js";
