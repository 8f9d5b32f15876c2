import { toHex } from "../verifier/bytes.js";
import { owedAsset } from "../verifier/debt.js";
import type { Requirement } from "../verifier/trust.js";
import { html, quoted, type Child } from "./dom.js";

const LAST_DATE_MS = 8_640_000_000_000_000n;
const UNITS_MS = { year: 31_557_600_000, day: 86_400_000, hour: 3_600_000, minute: 60_000, second: 1_000 };

export function count(number: number | bigint, one: string, many = `${one}s`): string {
  return `${number.toLocaleString("en")} ${Number(number) === 1 ? one : many}`;
}

export function assetName(asset: string): string {
  const owed = owedAsset(asset);
  return owed === null ? asset : `${owed} debt`;
}

export function shortHex(bytes: Uint8Array): string {
  return toHex(bytes.subarray(0, 4));
}

/** Groups of digits are set apart by style alone: a comma means a decimal point to half the world. */
export function amount(text: string): HTMLElement {
  const [whole = "", fraction] = text.split(".");
  const groups = whole.split(/(?=(?:\d{3})+$)/).map((digits) => html("span", { class: "digits" }, digits));
  const decimals = fraction === undefined ? [] : [html("wbr", {}), `.${fraction}`];
  const element = html("span", { class: "amount" }, ...groups, ...decimals);
  element.style.setProperty("--characters", String(text.length));
  element.style.setProperty("--longer-half", String(Math.max(whole.length + 1, text.length - whole.length)));
  return element;
}

export function moment(timeMs: bigint, month: "long" | "short" = "long"): string {
  if (timeMs > LAST_DATE_MS) return "an impossible date";
  const day = { day: "numeric", month, year: "numeric" } as const;
  const time = { hour: "2-digit", minute: "2-digit", second: "2-digit", timeZoneName: "short" } as const;
  return new Date(Number(timeMs)).toLocaleString("en-GB", { ...day, ...time });
}

export function shortMoment(timeMs: bigint): string {
  return moment(timeMs, "short");
}

export function duration(ms: number): string {
  const [unit, size] = Object.entries(UNITS_MS).find(([, size]) => ms >= size) ?? ["second", UNITS_MS.second];
  return count(Math.max(1, Math.floor(ms / size)), unit);
}

/** As in "2 auditors from regulators who check amounts". */
export function requirement({ atLeast, open, group }: Requirement): Child[] {
  return [
    count(atLeast, "auditor"),
    ...(group === null ? [] : [" from ", html("span", { class: "tag" }, quoted(group))]),
    open ? ` who also ${atLeast === 1n ? "checks" : "check"} totals` : null,
  ];
}
