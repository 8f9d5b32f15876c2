// A browser and a cluster. Each file of the page's tests is a process, and so has its own.
import { join } from "node:path";
import { after } from "node:test";
import { launchChromium } from "./chromium.js";
import { Cluster, type Row } from "./cluster.js";

export const HOSTILE = `<img src=x onerror=alert(1)>"&=+# \u202Egnp.é${"W".repeat(70)}`;
export const HOSTILE_AS_SHOWN = HOSTILE.replace("\u202E", "‹U+202E›");
export const LARGEST = "340282366920938463463.374607431768211455";
export const MANY = Array.from({ length: 1_000 }, (_, index): Row => ["whale", `A${index}`, `${index}.5`]);
export const MANY_ASSETS = MANY.map(([, asset]) => asset);
export const KIM = [
  ["BTC", "0.5"],
  ["USDT", "1250.75"],
  ["ETH", "No balance"],
];

export const browser = await launchChromium();
export const cluster = new Cluster(
  [
    ["kim", "BTC", "0.5"],
    ["kim", "USDT", "1250.75"],
    ["lee", "USDT.DEBT", "40"],
    [HOSTILE, "W".repeat(20), LARGEST],
    ...MANY,
  ],
  6,
);
after(() => Promise.all([browser.close(), cluster.close()]));
await cluster.settle();

export const link = cluster.link("kim", "BTC", "usdt", "ETH");
export const proofKey = cluster.key("kim").slice(8, 72);
export const scratch = (name: string) => join(cluster.scratch, name);
