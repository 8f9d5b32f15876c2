// Balances at an earlier time, and what has changed since.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test, type TestContext } from "node:test";
import type { BrowserContextOptions } from "playwright-core";
import { launchChromium } from "./chromium.js";
import { Cluster, rootbook, type Row } from "./cluster.js";
import { COMMITTED_PAGE, SCREENS, Visit } from "./visit.js";

const LARGEST = "340282366920938463463.374607431768211455";
const NEWEST = "Your balance is in the books, but may be out of date";
const btc = (balance: string): Row => ["kim", "BTC", balance];
/** London's clocks went forward at 01:00 UTC on 28 March 2021, and back at 01:00 UTC on 31 October. */
const HISTORY: [string, Row[]][] = [
  ["2021-03-27T23:59:59.999Z", [btc("2")]],
  ["2021-03-28T00:00:00Z", [btc("3")]],
  ["2021-06-30T23:30:00Z", [btc("1.25"), ["kim", "USDT", "0"], ["lee", "BTC", LARGEST]]],
  ["2021-10-31T00:15:00Z", [btc("5")]],
  ["2021-10-31T01:15:00Z", [btc("6")]],
  // These push all before them out of the latest roots.
  ...Array.from({ length: 105 }, (_, index): [string, Row[]] => [
    "2021-11-15T12:00:00Z",
    [["ann", "BTC", `${index + 1}`]],
  ]),
  ["2021-12-01T12:00:00Z", [btc("4")]],
];

const browser = await launchChromium();
const cluster = new Cluster([btc("1"), ["kim", "USDT", "100"]], 3, { flags: ["--closed-at=2021-01-01T00:00:00Z"] });
after(() => Promise.all([browser.close(), cluster.close()]));
await cluster.settle();
cluster.stream(HISTORY);
await cluster.settle();
const link = cluster.link("kim", "BTC");
const scratch = (name: string) => join(cluster.scratch, name);

function inLondon(t: TestContext, screen: BrowserContextOptions = SCREENS["a dark phone"]): Promise<Visit> {
  return Visit.begin(t, browser, { ...screen, timezoneId: "Europe/London" });
}

async function lookBack(visit: Visit, at: string, until = ""): Promise<string> {
  await visit.page.getByLabel("Balances at an earlier time").fill(at);
  await visit.page.getByLabel("With changes up to").fill(until);
  return visit.press("Look back");
}

async function lines({ page }: Visit): Promise<string[]> {
  await page.locator("#changes .progress").waitFor({ state: "detached" });
  const rows = page.locator(".lines tbody tr");
  return rows.evaluateAll((all) => all.map((row) => Array.from(row.children, (cell) => cell.textContent).join(" ")));
}

function changesFailure({ page }: Visit): Promise<string | null> {
  return page.locator("#changes [data-cause]").getAttribute("data-cause");
}

function proveAt(time: string) {
  const asUser = ["--url", cluster.url, "--trust", cluster.trustPath, "--proof-key", link];
  return rootbook(["prove", "kim", "BTC", ...asUser, "--at", time]);
}

for (const [screen, options] of Object.entries(SCREENS)) {
  test(`on ${screen}, a date gives its balances and the changes since, and both can be saved`, async (t) => {
    const visit = await inLondon(t, options);
    await visit.open(cluster.link("kim", "BTC", "USDT"));
    await visit.press("Pick an earlier time");
    assert.equal(await visit.page.evaluate(() => document.activeElement?.id), "at");
    const heading = await lookBack(visit, "2021-07-01T00:00");
    assert.equal(heading, "Your balances were in the books as of 1 July 2021 at 00:00:00 BST");
    assert.deepEqual((await visit.balances()).flat(), ["BTC", "3", "USDT", "100"]);
    assert.match(await visit.text("#summary"), /The next, .* closed on 1 July 2021 at 00:30:00 BST/);
    const expected = [
      "1 Jul 2021, 00:30:00 BST BTC −1.75 1.25",
      "1 Jul 2021, 00:30:00 BST USDT −100 0",
      "31 Oct 2021, 01:15:00 BST BTC +3.75 5",
      "31 Oct 2021, 01:15:00 GMT BTC +1 6",
      "1 Dec 2021, 12:00:00 GMT BTC −2 4",
    ];
    assert.deepEqual(await lines(visit), expected);
    await visit.page.getByRole("img", { name: "BTC over time, from 3 to 4" }).waitFor();
    await visit.assertFitsScreen(`the past on ${screen}`);
    await visit.page.getByLabel("Chart of").selectOption("USDT");
    await visit.page.getByRole("img", { name: "USDT over time, from 100 to 0" }).waitFor();
    for (const { whole } of visit.sent) assert.doesNotMatch(await whole, /kim|USDT/);

    assert.equal(cluster.verify(await visit.save("Save receipt", scratch("receipt.json"))).batch, 2);
    const saved = await visit.save("Save statement with proof key", scratch("statement.json"));
    assert.deepEqual(cluster.verify(saved).closing, [{ asset: "BTC", balance: "4" }]);

    assert.match(await visit.press("31 Oct 2021, 01:15:00 GMT"), /in the books just after 31 October/);
    assert.deepEqual((await visit.balances())[0], ["BTC", "6"]);
    await visit.press("List the changes");
    assert.deepEqual(await lines(visit), expected.slice(-1));

    assert.equal(await visit.choose("receipt", saved), "This statement is genuine");
    assert.deepEqual(await lines(visit), expected);
    const whole = JSON.parse(readFileSync(saved, "utf8")) as { changes: unknown[] };
    await visit.drop({ "cut.json": JSON.stringify({ ...whole, changes: whole.changes.slice(1) }) });
    assert.equal(await visit.heading(), "This statement is false");
  });
}

test("a period has an end, and its statement carries no proof key unless it must", async (t) => {
  const visit = await inLondon(t);
  await visit.open(COMMITTED_PAGE);
  await visit.choose("your own trust file", cluster.trustPath);
  await visit.paste(link);
  await lookBack(visit, "2021-10-01T00:00", "2021-11-01T00:00");
  assert.equal((await lines(visit)).length, 2);
  const saved = await visit.save("Save statement", scratch("october.json"));
  assert.deepEqual(cluster.verify(saved).closing, [{ asset: "BTC", balance: "6" }]);
  assert.ok(!readFileSync(saved, "utf8").includes(cluster.key("kim").slice(8, 72)));

  await visit.paste(`${link}&at=2021-08-01T00:00Z&until=2021-09-01T00:00Z`);
  assert.deepEqual(await lines(visit), []);
  assert.match(await visit.text("#changes"), /No change in BTC from 1 August 2021 at 01:00:00 BST to 1 September/);
  await lookBack(visit, "2021-10-01T00:00", "2021-09-01T00:00");
  assert.match(await visit.text("#until-remark"), /must not be before/);
});

test("a saved statement is headed by its period, though no batch closed in that", async (t) => {
  const visit = await inLondon(t);
  await visit.open(`${link}&at=2021-08-01T00:00Z&until=2021-09-01T00:00Z`);
  await visit.choose("receipt", await visit.save("Save statement", scratch("august.json")));
  assert.match(await visit.text("#summary"), /For 1 August 2021 at 01:00:00 BST to 1 September 2021/);
});

test("looking back answers what the fields show, and a new link empties them", async (t) => {
  const visit = await inLondon(t);
  await visit.open(link);
  await visit.page.locator("#assets").fill("USDT");
  await lookBack(visit, "2021-04-01T00:00", "2021-05-01T00:00");
  assert.deepEqual(await visit.balances(), [["USDT", "100"]]);
  await visit.paste(link);
  for (const field of ["#at", "#until"]) assert.equal(await visit.page.locator(field).inputValue(), "");
});

test("a link that is cut anywhere in its time is called damaged", async (t) => {
  const visit = await inLondon(t);
  await visit.open(cluster.url);
  const time = "&at=2021-08-15T05:30+05:30";
  for (let length = 1; length < time.length; length++)
    assert.equal(await visit.paste(link + time.slice(0, length)), "This link is damaged", time.slice(0, length));
});

test("a file says that it holds the proof key, and whether it covers every asset", async (t) => {
  const visit = await inLondon(t);
  await visit.open(cluster.url);
  const summaryOf = async (text: string) => {
    await visit.drop({ "file.json": text });
    return visit.text("#summary");
  };
  const statement = (...assets: string[]) =>
    rootbook(["statement", "-c", cluster.folder, "lee", ...assets, "--from-batch=3"]).stdout;
  const ofAll = await summaryOf(statement());
  assert.match(ofAll, /holds the account's proof key.* no other asset/);
  assert.doesNotMatch(ofAll, /may hold other assets/);
  const ofOne = await summaryOf(statement("BTC"));
  assert.match(ofOne, /may hold other assets/);
  assert.doesNotMatch(ofOne, /proof key/);
  assert.match(await summaryOf(cluster.receipt("lee", "USDT")), /holds the account's proof key/);
});

test("the largest change fits a phone", async (t) => {
  const visit = await inLondon(t);
  await visit.open(`${cluster.link("lee", "BTC")}&at=2021-02-01T00:00Z`);
  assert.deepEqual(await lines(visit), [`1 Jul 2021, 00:30:00 BST BTC +${LARGEST} ${LARGEST}`]);
  await visit.assertFitsScreen("the largest change");
});

test("a link's time and `prove --url --at` give what a plain list of the batches gives", async (t) => {
  const visit = await Visit.begin(t, browser, { timezoneId: "Asia/Kathmandu" });
  await visit.open(cluster.url);
  for (const [time, balance] of Object.entries({
    "2021-01-01T00:00:00.001Z": "1",
    "2021-03-27T23:59:59.999Z": "1",
    "2021-03-27T23:59:59.9991Z": "2",
    "2021-03-28T09:00+09:00": "2",
    "2021-03-27T19:00:00.001-05:00": "3",
    "2021-08-15T05:45+05:45": "1.25",
    "2021-11-15T12:00:00Z": "6",
    "2021-12-01T12:00:00Z": "6",
  })) {
    await visit.paste(`${link}&at=${time}`);
    assert.deepEqual(await visit.balances(), [["BTC", balance]], time);
    const { stdout, stderr } = proveAt(time);
    assert.equal(stderr, "");
    const receipt = JSON.parse(stdout) as { batch: number; balance: string };
    assert.equal(receipt.balance, balance, time);
    assert.match(await visit.text("#summary"), new RegExp(`Batch ${receipt.batch} Time`));
  }
});

test("a time that the clocks skipped is refused, and one that came twice is asked about", async (t) => {
  const visit = await inLondon(t);
  await visit.open(link);
  assert.equal(await lookBack(visit, "2021-03-28T01:30"), NEWEST);
  assert.match(await visit.text("#at-remark"), /no such time here/);
  assert.equal(await lookBack(visit, "2021-10-31T01:30"), NEWEST);
  await visit.assertFitsScreen("a time that came twice");
  for (const [zone, balance] of Object.entries({ BST: "5", GMT: "6" })) {
    await visit.page.getByLabel(`31 October 2021 at 01:30:00 ${zone}`).check();
    await visit.press("Look back");
    assert.deepEqual(await visit.balances(), [["BTC", balance]]);
  }
  await visit.page.getByLabel("Time zone").selectOption("UTC");
  await lookBack(visit, "2021-07-01T00:00");
  assert.deepEqual(await visit.balances(), [["BTC", "1.25"]]);
});

test("a time that has no batch says why", async (t) => {
  const visit = await inLondon(t);
  await visit.open(cluster.url);
  for (const [time, cause, shown, code, printed] of [
    ["2021-01-01T00:00Z", "before genesis", /The books begin on 1 January 2021/, 1, /no batch closed before/],
    ["1900-01-01T00:00Z", "before genesis", /The books begin/, 1, /no batch closed before/],
    ["2022-01-01T00:00Z", "unsettled", /newest batch closed on 1 December 2021/, 2, /--batch 111/],
    ["2999-01-01T00:00Z", "time to come", /You asked about 1 January 2999/, 1, /still to come/],
  ] as const) {
    await visit.paste(`${link}&at=${time}`);
    assert.equal(await visit.failure(), cause);
    assert.match(await visit.text("#failure"), shown);
    await visit.assertFitsScreen(cause);
    const { status, stderr } = proveAt(time);
    assert.equal(status, code);
    assert.match(stderr, printed);
  }
  for (const [state, cause] of Object.entries({ expired: "expired", in_gap: "in gap" })) {
    const json = { state, next_kept: { batch: 9, time_ms: Date.UTC(2021, 10, 15) } };
    await visit.page.route("**/v1/moments/*", (route) => route.fulfill({ json }), { times: 1 });
    await visit.paste(`${link}&at=2021-02-01T00:00Z`);
    assert.equal(await visit.failure(), cause);
    assert.match(await visit.text("#failure"), /15 November 2021/);
  }
  assert.equal(await visit.press("Check the newest batch"), NEWEST);
  for (const faulty of ["2021-02-01", "2021-02-01T00:00", "2021-02-30T00:00Z", "", "2021-02-01T00:00Z&batch=1"]) {
    await visit.paste(`${link}&at=${faulty}`);
    assert.equal(await visit.failure(), "bad link", faulty);
  }
});

test("a server cannot pass off another batch as the one at a time", async (t) => {
  const visit = await inLondon(t);
  await visit.open(cluster.url);
  for (const [time, change, cause] of [
    ["2021-02-01T00:00Z", {}, "false answer"],
    ["2021-10-31T01:00Z", {}, "false answer"],
    ["2021-08-01T00:00Z", { cosignatures: [] }, "too few cosigners"],
  ] as const) {
    const { next } = (await (await fetch(`${cluster.url}v1/moments/${Date.parse(time)}`)).json()) as { next: object };
    const json = { state: "settled", next: { ...next, ...change } };
    await visit.page.route("**/v1/moments/*", (route) => route.fulfill({ json }));
    await visit.paste(`${link}&at=2021-08-01T00:00Z`);
    assert.equal(await visit.failure(), cause);
  }
});

test("a list that is cut, or cannot be had, is not shown, and the balances stand", async (t) => {
  const visit = await inLondon(t);
  await visit.open(cluster.url);
  for (const [status, cause] of [
    [200, "false answer"],
    [410, "broken period"],
    [413, "long period"],
  ] as const) {
    await visit.page.route(
      "**/v1/changes",
      async (route) => {
        const honest = (await (await route.fetch()).json()) as { changes: unknown[] };
        await route.fulfill({ status, json: { ...honest, changes: honest.changes.slice(1) } });
      },
      { times: 1 },
    );
    await visit.paste(`${link}&at=2021-08-01T00:00Z`);
    assert.equal(await changesFailure(visit), cause);
    assert.deepEqual([await lines(visit), await visit.balances()], [[], [["BTC", "1.25"]]]);
  }
  await visit.press("Ask for the changes again");
  assert.equal((await lines(visit)).length, 3);
});

test("a button and the browser's Back each lead from a line to its list", async (t) => {
  const visit = await inLondon(t);
  await visit.open(`${link}&at=2021-08-01T00:00Z`);
  const listed = await lines(visit);
  for (const goBack of [() => visit.page.getByText("Back to the changes").click(), () => visit.page.goBack()]) {
    await visit.page.locator(".lines button").first().click();
    assert.match(await visit.heading(), /just after/);
    await goBack();
    await visit.page.locator(".lines").waitFor();
    assert.deepEqual(await lines(visit), listed);
    assert.equal(await visit.page.getByText("Back to the changes").count(), 0);
  }
});

test("statements are called statements, and edited ones false", async (t) => {
  const visit = await inLondon(t);
  await visit.open(`${link}&at=2021-08-01T00:00Z`);
  const text = readFileSync(await visit.save("Save statement", scratch("whole.json")), "utf8");
  assert.equal(await visit.drop({ "a.json": text, "b.json": text }), "All 2 statements are genuine");
  assert.equal(
    await visit.drop({ "a.json": text, "b.json": cluster.receipt("kim", "BTC") }),
    "All 2 files are genuine",
  );

  const whole = JSON.parse(text) as { changes: object[]; opening_receipt: { header: string } };
  const { header } = whole.opening_receipt;
  const flipped = (at: number) => header.slice(0, at) + (header[at] === "0" ? "1" : "0") + header.slice(at + 1);
  for (const edit of [
    { changes: whole.changes.map((line) => ({ ...line, balance: "1,000" })) },
    { closing: [{ asset: "BTC", balance: "1,000" }] },
    ...[200, 610].map((at) => ({ opening_receipt: { ...whole.opening_receipt, header: flipped(at) } })),
  ])
    assert.equal(await visit.drop({ "a.json": JSON.stringify({ ...whole, ...edit }) }), "This statement is false");
  await visit.drop({ "a.json": JSON.stringify({ ...whole, signatures: [] }) });
  assert.equal(await visit.failure(), "unsigned statement");
});
