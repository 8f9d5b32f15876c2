// What the page shows of a link, on each screen.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import {
  browser,
  cluster,
  HOSTILE,
  HOSTILE_AS_SHOWN,
  KIM,
  LARGEST,
  link,
  MANY,
  MANY_ASSETS,
  proofKey,
  scratch,
} from "./page-fixture.js";
import { SCREENS, Visit } from "./visit.js";

for (const [screen, options] of Object.entries(SCREENS)) {
  test(`on ${screen}, a link shows the balances and saves receipts, and its key is never sent`, async (t) => {
    const visit = await Visit.begin(t, browser, options);
    assert.equal(await visit.open(link), "Your balances are in the books");
    assert.deepEqual(await visit.balances(), KIM);
    assert.match(await visit.text("#summary"), /Account kim .* Batch 0 Time \d+ \w+ 20\d\d.* Up to date/);
    assert.match(
      await visit.text("#auditors"),
      /At least 4 auditors 6 cosigned .* auditor-1 checked root and totals auditor-2 checked root /,
    );
    assert.match(await visit.text("#trust"), /The exchange's trust file is in use/);
    assert.match(await visit.text("#receipt"), /must carry your proof key/);
    assert.equal(await visit.page.evaluate(() => document.activeElement?.tagName), "H1");
    await visit.assertFitsScreen();

    const trust = await visit.save("Save this trust file", scratch("saved-trust.json"));
    const balances = await visit.save("Save receipt", scratch("balances.json"));
    const whole = await visit.save("Save receipt with proof key", scratch("whole.json"));
    const held = [
      { asset: "BTC", balance: "0.5" },
      { asset: "USDT", balance: "1250.75" },
    ];
    assert.deepEqual(cluster.verify(balances, trust).entries, held);
    assert.deepEqual(cluster.verify(whole, trust).entries, [...held, { asset: "ETH", balance: null }]);
    assert.deepEqual(
      [balances, whole].map((path) => readFileSync(path, "utf8").includes(proofKey)),
      [false, true],
    );

    // The drawing starts at the signed root, and ends as the entry does.
    const hashes = await visit.page.locator("#path .hash").allTextContents();
    assert.equal(hashes[0], String(cluster.verify(whole).root).slice(0, 8));
    assert.match(await visit.text("#path"), new RegExp(`BTC balance is at the bottom.* in ${hashes.length - 1} steps`));
    await visit.page.locator("#path select").selectOption("ETH");
    assert.match(await visit.text("#path"), /Not here .*only place where a balance of ETH could be/);

    assert.deepEqual(
      visit.sent.map(({ url }) => url.replace(cluster.url, "/").split("?")[0]),
      ["/", "/v1/trust", "/v1/checks"],
    );
    for (const { whole } of visit.sent) assert.doesNotMatch(await whole, new RegExp(`${proofKey}|kim|USDT`, "i"));
    const session = await visit.page.context().newCDPSession(visit.page);
    const { entries } = await session.send("Page.getNavigationHistory");
    assert.deepEqual(
      entries.map(({ url }) => url),
      ["about:blank", cluster.url],
    );
    assert.deepEqual(await visit.page.context().storageState({ indexedDB: true }), { cookies: [], origins: [] });
    assert.ok(!(await visit.page.content()).includes(proofKey));
    await visit.page.reload();
    assert.equal(await visit.heading(), "Open your link or receipt again");
  });

  test(`on ${screen}, hostile names stay text, and the largest amount fits`, async (t) => {
    const visit = await Visit.begin(t, browser, options);
    const trust = cluster.trust();
    const auditors = trust.auditors.map((auditor, index) => ({
      ...auditor,
      name: HOSTILE + String(index),
      groups: [HOSTILE],
    }));
    const own = cluster.write("<b>trust.json", { ...trust, auditors, require: [{ at_least: 6, group: HOSTILE }] });
    await visit.open(cluster.link(HOSTILE, "W".repeat(20)));
    assert.equal(await visit.choose("your own trust file", own), "Your balance is in the books");
    assert.deepEqual(await visit.balances(), [["W".repeat(20), LARGEST]]);
    const { lines, pixels } = await visit.page.locator(".amount").evaluate((amount) => {
      const byTop = new Map<number, string>();
      for (const part of Array.from(amount.childNodes).filter(({ textContent }) => textContent)) {
        const range = new Range();
        range.selectNodeContents(part);
        for (const { top } of Array.from(range.getClientRects()))
          byTop.set(top, `${byTop.get(top) ?? ""}${part.textContent ?? ""}`);
      }
      return { lines: [...byTop.values()], pixels: parseFloat(getComputedStyle(amount).fontSize) };
    });
    assert.deepEqual(lines, screen === "a desktop" ? [LARGEST] : LARGEST.split(/(?=\.)/));
    assert.ok(pixels >= 14, `the amount is ${pixels} px high`);
    assert.equal(await visit.text(".account"), `Account ${HOSTILE_AS_SHOWN}`);
    assert.ok((await visit.text("#auditors")).includes(`${HOSTILE_AS_SHOWN}5 ${HOSTILE_AS_SHOWN}`));
    assert.match(
      await visit.text("#trust"),
      /Your own trust file is in use: <b>trust.json. The page itself still came from the exchange/,
    );
    assert.equal(await visit.page.locator("img").count(), 0);
    await visit.assertFitsScreen();
    assert.equal(cluster.verify(await visit.save("Save receipt", scratch("hostile.json")), own).account, HOSTILE);
  });
}

test("a link with no assets asks for them, and a second link in the same tab replaces the first", async (t) => {
  const visit = await Visit.begin(t, browser);
  assert.equal(await visit.open(cluster.link("kim")), "Which assets do you hold?");
  await visit.enter("Assets of this account", "BTC, €");
  assert.equal(await visit.failure(), "bad assets");
  assert.equal(await visit.enter("Assets of this account", "doge doge"), "The books show no balance");
  const absence = cluster.verify(await visit.save("Save receipt with proof key", scratch("absence.json")));
  assert.deepEqual([absence.asset, absence.balance], ["DOGE", null]);

  await visit.open(cluster.link("whale", ...MANY_ASSETS));
  await visit.page.getByText("988 more assets").waitFor();
  assert.equal(await visit.page.getByLabel("Assets of this account").inputValue(), MANY_ASSETS.join(", "));
  assert.deepEqual(
    await visit.balances(),
    MANY.map((row) => row.slice(1)),
  );
  assert.equal(visit.page.url(), cluster.url);
  assert.equal(visit.sent.filter(({ url }) => url.includes("/v1/checks")).length, 2);
  assert.equal(
    (cluster.verify(await visit.save("Save receipt", scratch("many.json"))).entries as unknown[]).length,
    1_000,
  );
});

test("spaces that could not be seen in an account are spelled out", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  for (const [account, shown] of Object.entries({
    "kim ": "kim‹U+0020›",
    " kim": "‹U+0020›kim",
    "k  im": "k‹U+0020›‹U+0020›im",
    "k im": "k im",
  })) {
    await visit.paste(cluster.link(account, "BTC"));
    assert.equal(await visit.text(".account"), `Account ${shown}`);
  }
});

test("a result that is left open is doubted once it is old", async (t) => {
  const visit = await Visit.begin(t, browser);
  assert.equal(await visit.open(link), "Your balances are in the books");
  await visit.page.getByText(/That was \d+ seconds? ago/).waitFor();
  await visit.page.evaluate("{ const { now } = Date; Date.now = () => now() + 86_400_000; }");
  await visit.page.getByText("but may be out of date").waitFor();
  assert.doesNotMatch(await visit.text("#summary"), /Up to date/);
});

test("an old batch is doubted, though the server calls it current", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.page.clock.setFixedTime(Date.now() + 3 * 86_400_000);
  assert.match(await visit.open(link), /but may be out of date/);
  assert.match(await visit.text("#summary"), /calls this batch current, but it is 3 days old/);
});

test("a debt is shown as what the account owes, and never as its balance", async (t) => {
  const visit = await Visit.begin(t, browser);
  assert.equal(await visit.open(cluster.link("lee", "USDT.DEBT", "BTC.DEBT")), "Your debt is in the books");
  assert.deepEqual(await visit.balances(), [
    ["USDT debt", "Owes 40"],
    ["BTC debt", "No debt"],
  ]);
});
