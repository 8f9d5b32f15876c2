import { X509Certificate } from "node:crypto";
import { concat, fromHex, toHex, uint, utf8 } from "../verifier/bytes.js";
import { verifySignature } from "../verifier/index.js";
import { StorageFailure, type Store } from "./store.js";

export const MOST_ROSTER_BYTES = 2 << 20;
const FIRST_LINE = /^# edition (\d{1,19}), signed ([0-9a-f]{128})\n/;
/** In a member's table, or in `second_keys`. Only `rootbook` writes a signed roster, so it has no other form. */
const KEY_LINE = /^[^#\n]+ = "([0-9a-f]{64})"$/gm;
const CERTIFICATE = /-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g;
const PURPOSE = utf8("rootbook roster\0");

interface Roster {
  text: Buffer;
  edition: bigint;
  keys: ReadonlySet<string>;
}

export function keyIn(certificate: X509Certificate): Uint8Array {
  return certificate.publicKey.export({ type: "spki", format: "der" }).subarray(-32);
}

/** A damaged one must not end the auditor. */
function authorityKeys(caPem: string): Uint8Array[] {
  return (caPem.match(CERTIFICATE) ?? []).flatMap((pem) => {
    try {
      return [keyIn(new X509Certificate(pem))];
    } catch {
      return [];
    }
  });
}

function readSigned(text: Buffer, authorities: readonly Uint8Array[]): Roster | null {
  const [line, number = "", signature = ""] = FIRST_LINE.exec(text.toString()) ?? [];
  if (line === undefined) return null;
  const [edition, body] = [BigInt(number), text.subarray(line.length)];
  const signed = concat([PURPOSE, uint(8, edition), body]);
  if (!authorities.some((key) => verifySignature(key, signed, fromHex(signature)))) return null;
  return { text, edition, keys: new Set(Array.from(body.toString().matchAll(KEY_LINE), ([, key = ""]) => key)) };
}

/**
 * Which keys the relays may have, by the latest signed roster. A certificate never expires, so nothing else ends it.
 * Release 0.3.0 signs none, and until there is one the authority's certificate is enough.
 */
export class RelayKeys {
  private roster: Roster | null = null;
  private checkedBy: string | null = null;
  private saved: Buffer | null;

  constructor(
    private readonly caPem: () => string,
    private readonly store: Store,
    private readonly log: (message: string) => void,
  ) {
    this.saved = store.roster;
    this.learn(this.saved);
  }

  get edition(): bigint {
    return this.roster?.edition ?? 0n;
  }

  admits(key: Uint8Array): boolean {
    return this.roster?.keys.has(toHex(key)) ?? true;
  }

  learn(offered: Buffer | null): void {
    const caPem = this.caPem();
    const authorities = authorityKeys(caPem);
    // A stolen authority may have numbered its roster highest.
    if (caPem !== this.checkedBy) this.roster &&= readSigned(this.roster.text, authorities);
    this.checkedBy = caPem;
    const roster = offered && !this.roster?.text.equals(offered) ? readSigned(offered, authorities) : null;
    if (roster && roster.edition > this.edition) this.roster = roster;
    if (!this.roster || this.saved?.equals(this.roster.text)) return;
    try {
      this.store.saveRoster(this.roster.text);
      this.saved = this.roster.text;
    } catch (error) {
      if (!(error instanceof StorageFailure)) throw error;
      this.log(error.message);
    }
  }
}
