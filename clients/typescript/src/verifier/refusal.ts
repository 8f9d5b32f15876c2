/** The input is invalid or damaged. Nothing has changed. */
export class Refusal extends Error {
  override name = "Refusal";
}

export function demand(condition: boolean, reason: string): asserts condition {
  if (!condition) throw new Refusal(reason);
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
