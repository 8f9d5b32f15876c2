// What the page lets out and lets in, and the browsers that it refuses.
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { launchOptions } from "./chromium.js";
import { browser, cluster, link, proofKey, scratch } from "./page-fixture.js";
import { COMMITTED_PAGE, Visit } from "./visit.js";

const MANUAL = readFileSync(new URL("../../../../docs/exchange.md", import.meta.url), "utf8");
const HAND_OVER = /```js\n(.*?)```/s.exec(MANUAL)?.[1] ?? "";

// A browser records a link that it opens before any script runs. So the page advises pasting, which must then be safe.
test("the key of a link that is pasted, or handed over by the exchange's site, is nowhere in the profile", async () => {
  const context = await chromium.launchPersistentContext(scratch("profile"), launchOptions());
  try {
    const page = await context.newPage();
    await page.goto(`${cluster.url}#opened-from-the-address-bar`);
    await page.getByText("history list may keep it").waitFor();
    await page.fill("#link", link);
    await page.press("#link", "Enter");
    await page.waitForSelector("#summary");

    // Another origin, as the exchange's site is.
    await page.goto(`${cluster.url.replace("127.0.0.1", "localhost")}healthz`);
    const opened = page.waitForEvent("popup");
    await page.evaluate(`showProof(${JSON.stringify(link)}); ${HAND_OVER}`);
    await (await opened).waitForSelector("#summary");
  } finally {
    await context.close();
  }
  const files = readdirSync(scratch("profile"), { recursive: true, withFileTypes: true }).filter((entry) =>
    entry.isFile(),
  );
  const contents = files.map(({ parentPath, name }) => readFileSync(join(parentPath, name)));
  const isKept = (text: string) => contents.some((bytes) => bytes.includes(text) || bytes.includes(text, 0, "utf16le"));
  assert.deepEqual([isKept("opened-from-the-address-bar"), isKept(proofKey)], [true, false]);
});

test("the page's policy shuts out markup, other scripts and outside resources", async (t) => {
  const page = await browser.newPage({ offline: true });
  t.after(() => page.close());
  await page.goto(COMMITTED_PAGE.href);
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b></b>")),
    /TrustedHTML/,
  );
  await assert.rejects(page.addScriptTag({ content: "document.title = 'taken'" }));
  const breached = await page.evaluate(
    (source) =>
      new Promise((resolve) => {
        addEventListener("securitypolicyviolation", (event) => {
          if (event.blockedURI === source) resolve(event.effectiveDirective);
        });
        new Image().src = source;
      }),
    `${cluster.url}healthz`,
  );
  assert.equal(breached, "img-src");
});

test("a browser that cannot check says what to do", async (t) => {
  const plain = await Visit.begin(t, browser, { offline: true });
  await plain.page.route("**/*", (route) =>
    route.fulfill({ contentType: "text/html", body: readFileSync(COMMITTED_PAGE) }),
  );
  await plain.open(link.replace(cluster.url, "http://proofs.test/"));
  assert.equal(await plain.failure(), "insecure context");
  assert.equal(plain.page.url(), "http://proofs.test/");

  for (const flaw of [
    "crypto.subtle.importKey = () => Promise.reject(new DOMException('', 'NotSupportedError'))",
    "crypto.subtle.verify = async () => true",
  ]) {
    const visit = await Visit.begin(t, browser);
    await visit.page.addInitScript(flaw);
    await visit.open(link);
    assert.equal(await visit.failure(), "no ed25519");
  }
});
