// A link's first proof server is down, and another is up.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launchChromium } from "./chromium.js";
import { Cluster } from "./cluster.js";
import { COMMITTED_PAGE, SCREENS, Visit } from "./visit.js";

const browser = await launchChromium();
const cluster = new Cluster([["kim", "BTC", "0.5"]], 1, { provers: 2 });
after(() => Promise.all([browser.close(), cluster.close()]));
for (const url of cluster.urls) await cluster.settle(1, url);
const link = cluster.link("kim", "BTC");
const PHONE = SCREENS["a dark phone"];

test("a server that is silent is passed over, and one that lies is not", async (t) => {
  const visit = await Visit.begin(t, browser, PHONE);
  await visit.open(link);
  await visit.page.route(`${cluster.url}v1/checks?*`, async (route) => {
    await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), balances: ["9"] } });
  });
  assert.equal(await visit.press("Check again"), "The server's answer is false");
  await visit.page.route(`${cluster.url}**`, () => undefined);
  assert.equal(await visit.press("Try again"), "Your balance is in the books");
});

test("one server's word that a link has expired is not the last, since its clock may be wrong", async (t) => {
  const visit = await Visit.begin(t, browser, PHONE);
  await visit.page.route(`${cluster.url}v1/checks?*`, (route) => route.fulfill({ status: 401, body: "expired" }));
  assert.equal(await visit.open(link), "Your balance is in the books");
  await visit.page.route(`${cluster.urls[1]}**`, (route) => route.abort());
  await visit.press("Check again");
  assert.equal(await visit.failure(), "expired link");
});

// It stops a node, so it comes last.
test("an open page and a saved one turn to the other server, and take no trust file from it", async (t) => {
  const open = await Visit.begin(t, browser, PHONE);
  await open.open(link);
  await cluster.stop("prover-1");
  cluster.submit([["kim", "BTC", "2"]]);
  await cluster.settle(1, cluster.urls[1]);
  assert.equal(await open.press("Check again"), "Your balance is in the books");
  assert.deepEqual(await open.balances(), [["BTC", "2"]]);
  assert.match(await open.text("#summary"), /trust file that it gave earlier/);
  const askedForTrust = open.sent.map(({ url }) => url).filter((url) => url.includes("/v1/trust"));
  assert.deepEqual(new Set(askedForTrust), new Set([`${cluster.url}v1/trust`]));
  await open.assertFitsScreen("another server");

  const saved = await Visit.begin(t, browser, PHONE);
  await saved.open(COMMITTED_PAGE);
  await saved.choose("your own trust file", cluster.trustPath);
  assert.equal(await saved.paste(link), "Your balance is in the books");
  await saved.paste(`${link}&also=http://proofs.test`);
  assert.equal(await saved.failure(), "insecure server");
});
