// Times the page in Chromium against a real cluster, from the user's action to the verdict.
import { launchChromium } from "../tests/chromium.js";
import { Cluster, type Row } from "../tests/cluster.js";
import { COMMITTED_PAGE } from "../tests/visit.js";

const ENTRIES = 500_000;
const AUDITORS = 30;
const RUNS = 7;

const assets = Array.from({ length: 1_000 }, (_, index) => `A${index}`);
const others = Array.from({ length: ENTRIES - assets.length }, (_, index): Row => [`u${index}`, "BTC", "1"]);
const cluster = new Cluster([...assets.map((asset): Row => ["whale", asset, "1.5"]), ...others], AUDITORS);
const browser = await launchChromium();

/** In a fresh tab, so that nothing is warm. The clock is the page's own. */
async function timeLink(link: string): Promise<{ wallMs: number; cpuMs: number }> {
  const page = await browser.newPage();
  await page.goto(COMMITTED_PAGE.href);
  await page.setInputFiles("#trust-file", cluster.trustPath);
  await page.waitForSelector("#outcome h1");
  await page.fill("#link", link);
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable");
  const cpuSoFarMs = async () => {
    const { metrics } = await session.send("Performance.getMetrics");
    return 1_000 * (metrics.find(({ name }) => name === "ProcessTime")?.value ?? NaN);
  };
  const before = await cpuSoFarMs();
  const wallMs = await page.evaluate(
    () =>
      new Promise<number>((resolve, reject) => {
        const start = performance.now();
        new MutationObserver(() => {
          if (document.querySelector("#summary")) resolve(performance.now() - start);
          if (document.querySelector("#failure")) reject(new Error(document.body.innerText));
        }).observe(document.body, { childList: true, subtree: true });
        document.querySelector<HTMLFormElement>("#link-form")?.requestSubmit();
      }),
  );
  const cpuMs = (await cpuSoFarMs()) - before;
  await page.close();
  return { wallMs, cpuMs };
}

function median(values: number[]): string {
  return (values.sort((a, b) => a - b)[values.length >> 1] ?? NaN).toFixed(0);
}

try {
  await cluster.settle();
  for (const count of [1, 10, 1_000]) {
    const link = cluster.link("whale", ...assets.slice(0, count));
    const runs = [];
    while (runs.length < RUNS) runs.push(await timeLink(link));
    const [walls, cpus] = [runs.map(({ wallMs }) => wallMs), runs.map(({ cpuMs }) => cpuMs)];
    console.log(
      `${count} assets: CPU ${median(cpus)} ms, wall ${median(walls)} ms, best wall ${Math.min(...walls).toFixed(0)} ms`,
    );
  }
} finally {
  await Promise.all([browser.close(), cluster.close()]);
}
