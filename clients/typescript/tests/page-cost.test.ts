// What one check costs the server, the network and the device.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer, type AddressInfo } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import { browser, cluster, link } from "./page-fixture.js";
import { Visit } from "./visit.js";

test("a check is three requests on one connection", async (t) => {
  const connections: string[][] = [];
  const proxy = createServer((near) => {
    const paths: string[] = [];
    connections.push(paths);
    near.on("data", (bytes) => paths.push(...(/^(?:GET|POST|OPTIONS) ([^ ?]+)/.exec(String(bytes))?.slice(1) ?? [])));
    pipeline(near, connect(Number(new URL(cluster.url).port), "127.0.0.1"), near, () => undefined);
  });
  t.after(() => proxy.close());
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const visit = await Visit.begin(t, browser);
  const proxied = link.replace(cluster.url, `http://127.0.0.1:${(proxy.address() as AddressInfo).port}/`);
  assert.equal(await visit.open(proxied), "Your balances are in the books");
  // A browser may open a spare one before it has seen the page.
  const used = connections.filter((paths) => paths.length > 0);
  assert.deepEqual(used, [["/", "/v1/trust", "/v1/checks"]]);
});

test("each signature is verified once", async (t) => {
  const visit = await Visit.begin(t, browser);
  await visit.page.addInitScript(`{
    const verify = crypto.subtle?.verify.bind(crypto.subtle);
    window.verified = 0;
    if (verify) crypto.subtle.verify = (...all) => (window.verified++, verify(...all));
  }`);
  await visit.open(link);
  // Two try out the browser, two are on the header and the certificate, and six are the auditors'.
  assert.equal(await visit.page.evaluate("window.verified"), 2 + 2 + 6);
});
