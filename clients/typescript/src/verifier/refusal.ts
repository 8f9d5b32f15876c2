/** What is wrong, in as much detail as changes the caller's next move. */
export type RefusalKind =
  /** It cannot be read. */
  | "malformed"
  /** The trust file is for another ledger. */
  | "other ledger"
  /** No key that the trust file leads to signed the header. */
  | "untrusted"
  /** No such key certified the proof key. */
  | "uncertified"
  | "too few cosigners"
  /** It can be read, and its parts contradict each other. */
  | "false";

/** The input is invalid or damaged. Nothing has changed. */
export class Refusal extends Error {
  override name = "Refusal";

  constructor(
    reason: string,
    readonly kind: RefusalKind = "malformed",
  ) {
    super(reason);
  }
}

export function demand(condition: boolean, reason: string, kind?: RefusalKind): asserts condition {
  if (!condition) throw new Refusal(reason, kind);
}

/** Gives null for a refusal, for callers to whom bad input is a finding rather than an error. */
export function unlessRefused<T>(attempt: () => T): T | null {
  try {
    return attempt();
  } catch (error) {
    if (error instanceof Refusal) return null;
    throw error;
  }
}
