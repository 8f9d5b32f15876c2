// Proof servers that are slow, down or lying.
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Route } from "playwright-core";
import { browser, cluster, link } from "./page-fixture.js";
import { Visit } from "./visit.js";

test("an open tab whose server is gone checks a receipt by the trust file that it has, and says so", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  await visit.page.route("**/v1/trust", (route) => route.abort());
  assert.equal(await visit.drop({ "a.json": cluster.receipt("kim", "BTC") }), "This receipt is genuine");
  assert.match(await visit.text("#summary"), /trust file that it gave earlier/);
  assert.equal(await visit.page.locator("#summary .verdict .good").count(), 0);
  await visit.paste(link);
  assert.equal(await visit.failure(), "unreachable");

  await visit.page.unroute("**/v1/trust");
  await visit.press("Try again");
  assert.equal(await visit.page.locator("#summary .verdict .good").count(), 1);
});

test("a slow proof is awaited for as long as the server is alive", async (t) => {
  const visit = await Visit.begin(t, browser);
  const { page } = visit;
  await page.clock.install();
  await visit.open(cluster.url);
  const hold = async () => {
    let take: (route: Route) => void = () => undefined;
    const held = new Promise<Route>((resolve) => (take = resolve));
    await page.route("**/v1/checks?*", take, { times: 1 });
    await page.fill("#link", `${link}&batch=0`);
    await page.press("#link", "Enter");
    return held;
  };
  const slow = await hold();
  await Promise.all([page.waitForResponse("**/healthz"), page.clock.fastForward(25_000)]);
  await slow.continue();
  assert.match(await visit.heading(), /^Your balances were in the books/);

  await page.route("**/healthz", (route) => route.abort());
  await hold();
  await page.clock.fastForward(25_000);
  await visit.heading();
  assert.equal(await visit.failure(), "unreachable");
});

test("a server that lies or fails shows no balance", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  for (const [cause, status, change] of [
    ["false answer", 200, { balances: ["0.4", "1250.75", "0"] }],
    ["false answer", 200, { balances: ["0", "1250.75", "0"] }],
    ["false answer", 200, { balances: ["0.5", "1250.75", "1"] }],
    ["false answer", 200, { root: "11".repeat(32) }],
    ["bad answer", 200, { balances: ["0.5"] }],
    ["bad answer", 200, { batch: 1 }],
    ["unavailable", 503, {}],
    ["batch gone", 410, {}],
  ] as const) {
    await visit.page.route("**/v1/checks?*", async (route) => {
      const honest = (await (await route.fetch()).json()) as object;
      await route.fulfill({ status, json: { ...honest, ...change } });
    });
    await visit.paste(`${link}&batch=0`);
    assert.equal(await visit.failure(), cause);
    await visit.page.unroute("**/v1/checks?*");
  }
  assert.equal(await visit.press("Check the newest batch"), "Your balances are in the books");
  await visit.paste(`${link}&batch=999`);
  assert.equal(await visit.failure(), "batch to come");
});

test("a check passes though each call reaches another server, which is down, behind or far ahead", async (t) => {
  const visit = await Visit.begin(t, browser);
  const refuse = (path: string, status: number) =>
    visit.page.route(path, (route) => route.fulfill({ status }), { times: 1 });
  const withoutCosignatures = async (route: Route) => {
    await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), cosignatures: [] } });
  };
  await visit.open(cluster.url);
  for (const status of [404, 502, 503]) {
    await refuse("**/v1/checks?*", status);
    assert.equal(await visit.paste(link), "Your balances are in the books");
  }
  for (const status of [404, 410, 503]) {
    await visit.page.route("**/v1/checks?*", withoutCosignatures, { times: 1 });
    await refuse("**/v1/roots/*", status);
    visit.sent.length = 0;
    assert.equal(await visit.paste(link), "Your balances are in the books");
    assert.deepEqual(
      visit.sent.map(({ url }) => new URL(url).pathname),
      ["/v1/trust", "/v1/checks", "/v1/roots/0", status === 410 ? "/v1/checks" : "/v1/roots/0"],
    );
  }
});

test("a check passes though the call for the trust file reaches a server that is stopping", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  for (const status of [502, 503]) {
    await visit.page.route("**/v1/trust", (route) => route.fulfill({ status }), { times: 1 });
    assert.equal(await visit.paste(link), "Your balances are in the books");
  }
});

test("a batch that closed during the wait for cosignatures is no cause for doubt", async (t) => {
  const visit = await Visit.begin(t, browser);
  let lag = { stale: true, behind: 1, was_newest: true };
  await visit.page.route("**/v1/checks?*", async (route) => {
    await route.fulfill({ json: { ...((await (await route.fetch()).json()) as object), ...lag } });
  });
  assert.equal(await visit.open(link), "Your balances are in the books");
  lag = { ...lag, was_newest: false };
  assert.match(await visit.press("Check again"), /but may be out of date/);
});

test("a server that knows no checks is told from one that lacks the batch", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  await visit.page.route("**/v1/checks?*", (route) => route.fulfill({ status: 404 }));
  for (const [batch, cause] of [
    ["&batch=0", "no checks"],
    ["", "no checks"],
    ["&batch=999", "batch to come"],
  ] as const) {
    await visit.paste(link + batch);
    assert.equal(await visit.failure(), cause);
  }
});
