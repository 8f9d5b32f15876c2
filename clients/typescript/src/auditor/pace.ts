const BEHIND_MS = 5_000;

/** Notices a stream that is long in bringing a batch that another relay had already. */
export class Pace {
  private goal = 0n;
  private due = 0;

  /** To be called once each batch is replayed. */
  isKept(batch: bigint, newestElsewhere: bigint, receivedAt: number): boolean {
    const now = performance.now();
    // Replay would take as long from any relay.
    this.due += now - receivedAt;
    if (batch >= this.goal) [this.goal, this.due] = [newestElsewhere, now + BEHIND_MS];
    return now < this.due;
  }
}
