import { concat } from "../verifier/bytes.js";
import { FeedError, hasStatus, type Relay } from "./relay.js";

const COSIGNATURES_KEPT = 100;

/** The cosignatures owed to one relay. Each relay has its own, so a dead one delays no other. */
export class Outbox {
  private readonly recent: Uint8Array[] = [];
  private readonly delivered = new WeakSet<Uint8Array>();
  private isSending = false;
  private hasLostTouch = false;

  constructor(
    readonly relay: Relay,
    private readonly log: (message: string) => void,
  ) {}

  add(cosignature: Uint8Array): void {
    if (this.recent.push(cosignature) > COSIGNATURES_KEPT) this.recent.shift();
  }

  /** The relay may have restarted and forgotten what it was sent. */
  lostTouch(): void {
    this.hasLostTouch = true;
  }

  /** Sends what is owed. What fails stays owed until the next call. */
  async flush(signal: AbortSignal): Promise<void> {
    if (this.isSending) return;
    this.isSending = true;
    try {
      for (let owed = this.owed(); owed.length > 0; owed = this.owed()) {
        await this.post(owed, signal);
        for (const cosignature of owed) this.delivered.add(cosignature);
      }
    } catch (error) {
      if (!(error instanceof FeedError)) throw error;
      this.lostTouch();
    } finally {
      this.isSending = false;
    }
  }

  private owed(): Uint8Array[] {
    if (this.hasLostTouch) for (const cosignature of this.recent) this.delivered.delete(cosignature);
    this.hasLostTouch = false;
    return this.recent.filter((cosignature) => !this.delivered.has(cosignature));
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
