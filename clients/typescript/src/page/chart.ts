// One asset's balance over a period, as steps. Numbers are rounded here only to place the line.
import { parseAmount } from "../verifier/amount.js";
import { html, svg } from "./dom.js";
import { amount, shortMoment } from "./words.js";

const WIDTH = 600;
const HEIGHT = 100;

export interface Step {
  timeMs: bigint;
  balance: string;
}

/** The first step is the opening balance, at the start of the period. */
export function chart(asset: string, steps: [Step, ...Step[]], endMs: bigint): HTMLElement {
  const startMs = steps[0].timeMs;
  const highest = steps.reduce((best, step) => (parseAmount(step.balance) > parseAmount(best.balance) ? step : best));
  const share = (part: bigint, whole: bigint) => (whole > 0n ? Number(part) / Number(whole) : 0);
  const x = ({ timeMs }: Step) => (WIDTH * share(timeMs - startMs, endMs - startMs)).toFixed(1);
  const y = ({ balance }: Step) =>
    (HEIGHT * (1 - share(parseAmount(balance), parseAmount(highest.balance)))).toFixed(1);
  const line = `M0 ${y(steps[0])}${steps.map((step) => `H${x(step)}V${y(step)}`).join("")}H${WIDTH}`;
  const label = `${asset} over time, from ${steps[0].balance} to ${steps.at(-1)?.balance ?? ""}`;
  return html(
    "figure",
    { class: "chart" },
    html("figcaption", {}, html("span", {}, `${asset}, from 0 up to `, amount(highest.balance))),
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", role: "img", "aria-label": label },
      svg("path", { class: "area", d: `${line}V${HEIGHT}H0Z` }),
      svg("path", { class: "trail", d: line }),
    ),
    html("div", { class: "aside axis" }, html("span", {}, shortMoment(startMs)), html("span", {}, shortMoment(endMs))),
  );
}
