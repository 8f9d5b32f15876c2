# The user's page

## One verifier, two kinds of cryptography

Proof servers embed the page, and `cargo install` must need no Node, so the built page is committed. A committed
file may hold no third-party code, which rules out `@noble`. The browser has SHA-256 and Ed25519, but only as
promises, and the package's API and the auditor are synchronous.

| Option | Outcome |
|---|---|
| A second, asynchronous verifier for the page | Not built. Two copies of the rules would drift, and the vectors would vouch for the wrong one. |
| Make the one verifier asynchronous | Not built. It breaks every caller of `verifyReceipt`. |
| Write SHA-256 and Ed25519 ourselves | Not built. It is more for a reader to audit than the verifier itself. |
| Run the synchronous code again and again, filling a cache of answers | Not built. Each level of the tree costs a pass, and the early passes run on made-up hashes. |
| Checks are generators that yield each hash and signature | Chosen. Each of the two runners is a three-line loop. |

A generator that nobody runs checks nothing, in silence. So no step returns void: `checkHeader` became
`trustsHeader`, whose verdict must go into `demand`, and a missing `yield*` is a type error.

Hashes are awaited one at a time. We expected that to dominate 1,000 assets, and planned to batch each level. A
profile put `digest` at a sixth or less of the samples, with no other hot spot, so it stayed simple. Our first hex
reader, with `parseInt`, took 272 ms of CPU for 4 MiB against `@noble`'s 48 to 73. With arithmetic it takes 54 to 80.

## Strict signatures on a browser's Ed25519

The spec's rules on encodings, small order and `S` need no curve arithmetic: a point has small order exactly when
its `y` is one of five numbers. They are settled on the bytes, for both runners. Only the equation goes to the
browser, and the page first tries two vectors on it, one of them true only with the cofactor. A browser that
accepts that one is told that it cannot check. Chromium 156 agrees with all 301 signature, proof and receipt
vectors, and Firefox ESR 153 with all 302 that there were by then.

## The key

**A wrong guess.** We took `history.replaceState` to remove the link from history, and the test of the tab's entries
passed. Then we searched a real profile folder for the key. It was in `History`, the session files and a metrics
database, because the browser records an address before any script runs. A page cannot delete that. A link pasted
into the page is in no file of the profile, which a test now checks. The page and the manual say both things. A link
whose key expires would close the gap, but a proof key is for ever.

Firefox keeps the opened link too, in `places.sqlite`. So the key must not be in an address at all. The exchange's site
can now open the bare page and post it the link. In both browsers the key was then in no file of the profile. The
Chromium test runs the manual's own snippet. A link in an email still has the gap.

Links often name assets that the user does not hold. A receipt for the whole answer would then nearly always carry
the proof key, and users would learn to ignore the warning. So "Save receipt" cuts the checked proof down to the
balances, and the receipt with the key is a second button. Asking the server again for fewer tags would have failed
once the batch left the window, 50 s later.

## Damaged links

A link ended in its assets, and almost any damage to an asset is another asset: `ET` or `BTC.`, with no balance. A
checksum at the end would not do, since a link that lost it would pass for an old one. So the key goes last. It has a
fixed length and is all hex, so any cut or added mark spoils it, on saved copies of the old page too. `check` covers the
assets against damage in the middle. It leaves out `batch`, which people add by hand, and which the page shows.

## Whose word

- A saved copy never fetches a trust file. Fetching one would look independent and not be.
- A faulty trust file of the user's leaves none in use. Falling back would show a green tick by the exchange's rules.
- The user's file is not remembered. Storage on the exchange's origin is the exchange's to rewrite.
- `stale` is unsigned, so a server could replay an old cosigned batch as current. The signed time is held against the
  device's clock too.
- The server's wait for cosigners knows nothing of groups, so the page asks again until its own rules are met.

## Firefox

Firefox ESR 153 was driven once, over WebDriver BiDi, on a running cluster: links with 1 to 1,000 assets, the longest
account and amount, a link cut short, all three downloads, and the saved page with a trust file, a receipt and a pasted
link. Screenshots at 320, 390 and 1,200 pixels, light and dark, showed nothing to mend. Playwright cannot drive a stock
Firefox, so the committed tests stay with Chromium.

## Found on the way

- The JSON reader searched an unfinished string again from each escaped quote in it, and searched the whole text once
  for each long integer. Both were quadratic, which began to matter once strangers could hand it files.
- An earlier commit mended four things in the auditor with no test: a broken link hidden by withholding slices, a 410
  that let it skip the link to its saved header, 413 on cosignatures, and a record limit that is no rule. Each now has
  a test, which failed when its bug was put back.
- axe-core found no violation on five screens, light and dark. Nobody has tried the page with a screen reader.
