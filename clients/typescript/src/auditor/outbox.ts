import { concat } from "../verifier/bytes.js";
import { FeedError, hasStatus, type Relay } from "./relay.js";

const COSIGNATURES_RESENT = 100;
/** A backlog can be replayed during one post, and a relay of release 0.3.0 cannot say later what it lacks. */
const MOST_UNSENT = 8192;

/** The cosignatures owed to one relay. Each relay has its own, so a dead one delays no other. */
export class Outbox {
  private readonly recent: Uint8Array[] = [];
  private unsent: Uint8Array[] = [];
  private isSending = false;
  private hasLostTouch = false;
  /** What was last logged for each kind of post that still fails. */
  private readonly failures = new Map<string, string>();

  constructor(
    readonly relay: Relay,
    private readonly log: (message: string) => void,
  ) {}

  add(cosignature: Uint8Array): void {
    if (this.recent.push(cosignature) > COSIGNATURES_RESENT) this.recent.shift();
    if (this.unsent.push(cosignature) > MOST_UNSENT) this.unsent.shift();
  }

  /** The relay may have restarted and forgotten what it was sent. */
  lostTouch(): void {
    this.hasLostTouch = true;
  }

  /** Logs why a post fails, once for as long as it does. An open stream can keep the auditor `ready` meanwhile. */
  async send(path: string, body: Uint8Array | string, signal: AbortSignal): Promise<void> {
    try {
      await this.relay.post(path, body, signal);
      this.failures.delete(path);
    } catch (error) {
      if (error instanceof FeedError && !signal.aborted && this.failures.get(path) !== error.message) {
        this.failures.set(path, error.message);
        this.log(`cannot post to ${error.message}`);
      }
      throw error;
    }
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
    if (this.hasLostTouch) this.unsent = [...this.recent];
    this.hasLostTouch = false;
    return this.unsent.splice(0, COSIGNATURES_RESENT);
  }

  private async post(cosignatures: Uint8Array[], signal: AbortSignal): Promise<void> {
    try {
      await this.send("/v1/cosignatures", concat(cosignatures), signal);
    } catch (error) {
      if (!hasStatus(error, 400, 413)) throw error;
      // Sending these again can never work, and one of them must not take the others down with it.
      if (cosignatures.length === 1) this.log(`a cosignature was refused: ${String(error)}`);
      else for (const cosignature of cosignatures) await this.post([cosignature], signal);
    }
  }
}
