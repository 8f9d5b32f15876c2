import { equal, preamble, toHex } from "./bytes.js";
import { demand } from "./refusal.js";

/** A cursor over an encoding, which refuses to read past its end. */
export class Reader {
  offset = 0;

  constructor(private readonly source: Uint8Array) {}

  get remaining(): number {
    return this.source.length - this.offset;
  }

  bytes(length: number): Uint8Array {
    demand(length <= this.remaining, "bytes are missing");
    this.offset += length;
    return this.source.subarray(this.offset - length, this.offset);
  }

  bytesSince(start: number): Uint8Array {
    return this.source.subarray(start, this.offset);
  }

  preamble(kind: string): void {
    demand(equal(this.bytes(4), preamble(kind)), `expected version 1 of kind ${kind}`);
  }

  /** For widths up to 4. */
  number(width: number): number {
    return this.bytes(width).reduce((value, byte) => value * 256 + byte, 0);
  }

  bigint(width: number): bigint {
    return BigInt(`0x${toHex(this.bytes(width))}`);
  }

  flag(): boolean {
    const value = this.number(1);
    demand(value <= 1, "a flag is above 1");
    return value === 1;
  }

  sized(): Uint8Array {
    return this.bytes(this.number(4));
  }

  end(): void {
    demand(this.remaining === 0, "there are bytes after the end");
  }

  /** A `u32` count, then that many items. Grows as it reads, so a false count allocates nothing. */
  list<T>(read: (reader: Reader) => T): T[] {
    const items: T[] = [];
    for (let left = this.number(4); left > 0; left--) items.push(read(this));
    return items;
  }
}

/** Reads one value that must fill `bytes` exactly. */
export function decode<T>(bytes: Uint8Array, read: (reader: Reader) => T): T {
  const reader = new Reader(bytes);
  const value = read(reader);
  reader.end();
  return value;
}

export function decodeJoined<T>(bytes: Uint8Array, read: (reader: Reader) => T): T[] {
  const reader = new Reader(bytes);
  const values: T[] = [];
  while (reader.remaining > 0) values.push(read(reader));
  return values;
}
