import { hash } from "node:crypto";

/**
 * Bytes held one to a character. The tree keeps millions of hashes: as strings they are a fraction
 * of a Buffer's size, Node returns them several times faster, and `<` orders them as the spec does.
 */
export type Binary = string;

export const ZERO_DIGEST: Binary = "\0".repeat(32);

export function digest(bytes: Uint8Array): Binary {
  return hash("sha256", bytes, "binary");
}

export function asBuffer(bytes: Uint8Array): Buffer {
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length);
}

export function toBinary(bytes: Uint8Array): Binary {
  return asBuffer(bytes).toString("latin1");
}

export function fromBinary(binary: Binary): Buffer {
  return Buffer.from(binary, "latin1");
}

const pair = new Uint8Array(65);

export function digestPair(prefix: 0 | 1, first: Binary, second: Binary): Binary {
  pair[0] = prefix;
  for (let index = 0; index < 32; index++) {
    pair[1 + index] = first.charCodeAt(index);
    pair[33 + index] = second.charCodeAt(index);
  }
  return digest(pair);
}
