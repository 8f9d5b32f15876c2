// Links that are damaged or made up.
import assert from "node:assert/strict";
import { test } from "node:test";
import { browser, cluster, link, MANY_ASSETS, proofKey } from "./page-fixture.js";
import { COMMITTED_PAGE, Visit } from "./visit.js";

test("a link that is cut, added to or changed says so, and one of 0.3.0 still works", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(cluster.url);
  const keyAt = link.indexOf("&key=");
  const cuts = [1, 2, 128, link.length - keyAt, link.length - link.indexOf(",ETH"), link.length - link.indexOf("H&")];
  for (const damaged of [
    ...cuts.map((lost) => link.slice(0, -lost)),
    ...[".", ",", ")", ">", "%22", "0", "00"].map((added) => link + added),
    ...["BC,USDT,ETH", "BTC,US DT,ETH", "BTC,ETH", ""].map((assets) => link.replace("BTC,USDT,ETH", assets)),
  ]) {
    await visit.paste(damaged);
    assert.equal(await visit.failure(), "bad link", damaged);
  }
  const old = `${cluster.url}#account=kim&key=${cluster.key("kim")}&assets=BTC`;
  assert.equal(await visit.paste(old), "Your balance is in the books");
  assert.doesNotMatch(await visit.text("#summary"), /spelling/);
  assert.equal(await visit.paste(`${old}.`), "The books show no balance");
  assert.match(await visit.text("#summary"), /BTC\. No balance Check the spelling/);
});

test("a link that is cut just after its # does not show the account before it", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.open(link);
  await visit.page.goto(`${cluster.url}#`);
  await visit.page.locator("#failure").waitFor();
  assert.equal(await visit.failure(), "bad link");
});

test("a link whose # was escaped is called damaged, and leaves the address bar", async (t) => {
  for (const escaped of [link.replace("#", "%23"), link.replace("#account=kim", "%23account=a/b/c")]) {
    const visit = await Visit.begin(t, browser);
    assert.equal(await visit.open(escaped), "This link is damaged");
    assert.deepEqual([await visit.failure(), visit.page.url()], ["escaped link", cluster.url]);
  }
});

test("a faulty link is explained, and nothing is asked", async (t) => {
  const visit = await Visit.begin(t, browser, { offline: true });
  await visit.open(COMMITTED_PAGE);
  await visit.choose("your own trust file", cluster.trustPath);
  for (const faulty of [
    link.slice(0, 200),
    link.replace("account=kim&", ""),
    link.replace(proofKey, "0".repeat(64)),
    link.replace("key=", "k="),
    `${link}&batch=-1`,
    `${cluster.link("kim")}&assets=BTC,${MANY_ASSETS.join()}`,
    cluster.key("kim"),
  ]) {
    await visit.paste(faulty);
    assert.equal(await visit.failure(), "bad link");
    assert.ok(!(await visit.page.content()).includes(proofKey));
  }
  await visit.paste(link.replace("account=kim", "account=Kim"));
  assert.equal(await visit.failure(), "other account");
  assert.ok(!(await visit.page.content()).includes(proofKey));
  await visit.paste(link.replace(cluster.url, "http://proofs.test/"));
  assert.equal(await visit.failure(), "insecure server");
  assert.deepEqual(visit.sent, []);
});

test("a made-up proof key proves no absence", async (t) => {
  const visit = await Visit.begin(t, browser);
  const madeUp = Buffer.alloc(32, 7);
  const digest = async (key: Buffer<ArrayBuffer>) =>
    Buffer.from(await crypto.subtle.digest("SHA-256", key)).toString("hex");
  await visit.open(
    link
      .replace(proofKey, madeUp.toString("hex"))
      .replace(await digest(Buffer.from(proofKey, "hex")), await digest(madeUp)),
  );
  assert.equal(await visit.failure(), "uncertified");
});
