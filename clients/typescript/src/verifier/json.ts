import { fromHex } from "./bytes.js";
import { demand, Refusal } from "./refusal.js";

// JSON.parse rounds integers above 2^53, and batch numbers go up to 2^64. So long integers travel
// through it as strings inside a wrapper object. Strings are matched only to step over them, and
// the closing quote is optional so that an unfinished one is not searched again from each quote inside it.
const STRING_NUMBER_OR_COLON = /"[^"\\]*(?:\\.[^"\\]*)*"?|-?\d[\d.eE+-]*|:/g;
const LONG_INTEGER = /^[1-9]\d{15,19}$/;
// The spec's numbers are plain digits. Others become Infinity, so that `2.0` or `-0` cannot pass for an integer.
const NOT_PLAIN_DIGITS = /^(?!\d+$)-?(?:0|[1-9]\d*)(?:\.\d+)?(?:[eE][+-]?\d+)?$/;
const WRAPPER = "\0integer";

/** A file's text. A byte-order mark is left for `parseJson`, which callers also give text that they have read. */
export function decodeText(bytes: Uint8Array): string {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    throw new Refusal("the file is not UTF-8");
  }
}

/** As `JSON.parse`, but an integer of 16 to 20 digits becomes an exact bigint, and no field may repeat. */
export function parseJson(text: string): unknown {
  const namesWrapper = text.includes("\\u0000integer");
  // JSON.parse keeps only the last of a repeated field, so it then has fewer fields than the text has colons.
  let fieldsLost = 0;
  try {
    const wrapped = text.replace(/^\uFEFF/, "").replace(STRING_NUMBER_OR_COLON, (token) => {
      if (token === ":") fieldsLost += 1;
      if (NOT_PLAIN_DIGITS.test(token)) return "1e999";
      return LONG_INTEGER.test(token) ? JSON.stringify({ [WRAPPER]: token }) : token;
    });
    const parsed: unknown = JSON.parse(wrapped, (key, value: unknown) => {
      if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
      if (!(WRAPPER in value)) {
        fieldsLost -= Object.keys(value).length;
        return value;
      }
      demand(!namesWrapper, `${key} has a reserved field`);
      return BigInt(value[WRAPPER] as string);
    });
    demand(fieldsLost === 0, "a field is repeated");
    return parsed;
  } catch (error) {
    throw new Refusal(`text is not JSON: ${String(error)}`);
  }
}

/** One line of JSON, with bigints as exact numbers. */
export function formatJson(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  if (Array.isArray(value)) return `[${value.map(formatJson).join(",")}]`;
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  const members = Object.entries(value).map(([name, member]) => `${JSON.stringify(name)}:${formatJson(member)}`);
  return `{${members.join(",")}}`;
}

/** Refuses any field outside `allowed`, if that is given. */
export function asObject(value: unknown, what: string, allowed?: string[]): Record<string, unknown> {
  demand(typeof value === "object" && value !== null && !Array.isArray(value), `${what} must be an object`);
  for (const field of Object.keys(value)) {
    demand(allowed?.includes(field) ?? true, `${what} has the unknown field ${field}`);
  }
  return value as Record<string, unknown>;
}

export function asList(value: unknown, what: string): unknown[] {
  demand(Array.isArray(value), `${what} must be a list`);
  return value;
}

export function asString(value: unknown, what: string): string {
  demand(typeof value === "string", `${what} must be a string`);
  demand(!/\p{Surrogate}/u.test(value), `${what} is not valid Unicode`);
  return value;
}

export function asBoolean(value: unknown, what: string): boolean {
  demand(typeof value === "boolean", `${what} must be a boolean`);
  return value;
}

export function asU64(value: unknown, what: string): bigint {
  const exact = typeof value === "number" && Number.isSafeInteger(value) ? BigInt(value) : value;
  demand(typeof exact === "bigint" && exact >= 0n && exact < 1n << 64n, `${what} must be a whole number`);
  return exact;
}

export function asBytes(value: unknown, what: string, length?: number): Uint8Array {
  const bytes = fromHex(asString(value, what));
  demand(length === undefined || bytes.length === length, `${what} has the wrong length`);
  return bytes;
}

export function isAbsent(value: unknown): value is null | undefined {
  return value === undefined || value === null;
}
