import { concat } from "../verifier/bytes.js";
import { FeedError, hasStatus, type Relay } from "./relay.js";

const COSIGNATURES_RESENT = 100;

/** The recent cosignatures owed to one relay. Each relay has its own, so a dead one delays no other. */
export class Outbox {
  private readonly recent: Uint8Array[] = [];
  /** How many of the newest. */
  private unsent = 0;
  private isSending = false;

  constructor(
    readonly relay: Relay,
    private readonly log: (message: string) => void,
  ) {}

  add(cosignature: Uint8Array): void {
    if (this.recent.push(cosignature) > COSIGNATURES_RESENT) this.recent.shift();
    this.unsent++;
  }

  /** The relay may have restarted and forgotten what it was sent. */
  lostTouch(): void {
    this.unsent = Infinity;
  }

  /** Sends what is owed. After a failure, the next call sends the most recent again. */
  async flush(signal: AbortSignal): Promise<void> {
    if (this.isSending) return;
    this.isSending = true;
    try {
      for (let owed = this.takeOwed(); owed.length > 0; owed = this.takeOwed()) await this.post(owed, signal);
    } catch (error) {
      if (!(error instanceof FeedError)) throw error;
      this.lostTouch();
    } finally {
      this.isSending = false;
    }
  }

  private takeOwed(): Uint8Array[] {
    const owed = this.recent.slice(Math.max(0, this.recent.length - this.unsent));
    this.unsent = 0;
    return owed;
  }

  private async post(cosignatures: Uint8Array[], signal: AbortSignal): Promise<void> {
    try {
      await this.relay.post("/v1/cosignatures", concat(cosignatures), signal);
    } catch (error) {
      if (!hasStatus(error, 400, 413)) throw error;
      // Sending these again can never work, and one of them must not take the others down with it.
      if (cosignatures.length === 1) this.log(`a cosignature was refused: ${String(error)}`);
      else for (const cosignature of cosignatures) await this.post([cosignature], signal);
    }
  }
}
