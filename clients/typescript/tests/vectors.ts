import { readdirSync, readFileSync } from "node:fs";
import { parseJson } from "../src/verifier/json.js";

export interface Step {
  request: Record<string, unknown>;
  expect: "refused" | { ok: Record<string, unknown> } | { halted: { batch: number; fault: string } };
}

export interface Case {
  name: string;
  steps: Step[];
}

const FOLDER = new URL("../../../../conformance/v1/", import.meta.url);

export const VECTOR_FILES = readdirSync(FOLDER).filter((name) => name.endsWith(".jsonl"));

export function readCases(file: string): Case[] {
  const lines = readFileSync(new URL(file, FOLDER), "utf8").trimEnd().split("\n");
  return lines.map((line) => parseJson(line) as Case);
}

/** JSON text in which bigints are exact numbers again. */
export function toJson(value: unknown): string {
  const marked = JSON.stringify(value, (_, item: unknown) => (typeof item === "bigint" ? `bigint:${item}` : item));
  return marked.replace(/"bigint:(\d+)"/g, "$1");
}

export function receiptSteps(): Step[] {
  return readCases("receipts.jsonl").flatMap(({ steps }) => steps);
}

export function okOf({ expect }: Step): Record<string, unknown> | null {
  return typeof expect === "object" && "ok" in expect ? expect.ok : null;
}
