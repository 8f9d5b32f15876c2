import { demand } from "./refusal.js";

const DECIMALS = 18;

/** Text to a count of 10^-18 units. */
export function parseAmount(text: string): bigint {
  demand(/^[0-9]+(\.[0-9]{1,18})?$/.test(text), "an amount is digits, then at most 18 decimals");
  const [whole = "", fraction = ""] = text.split(".");
  const units = BigInt(whole + fraction.padEnd(DECIMALS, "0"));
  demand(units < 1n << 128n, "the amount is too large");
  return units;
}

export function formatAmount(units: bigint): string {
  const digits = units.toString().padStart(DECIMALS + 1, "0");
  const fraction = digits.slice(-DECIMALS).replace(/0+$/, "");
  return digits.slice(0, -DECIMALS) + (fraction === "" ? "" : `.${fraction}`);
}
