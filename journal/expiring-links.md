# Links that expire

## The problem

A stolen phone's link showed its account's balances for ever, and so did any receipt of an absence. The web tier held the ledger's secret, with which a study read all 40,000 balances of an asset from the public port in a second.
A proof key fixes where an account's entries lie, so it cannot change. `experiments/revoking-links.patch` moved entries instead, which changed roots.

## Tying tags to one account

A proof server is asked by tags, and cannot tell whose they are. A token that only says "somebody has signed in" lets any customer use another's leaked key. These options were argued, and only the last was built.

| Option | Why not |
|---|---|
| A signed token | Each user checks once, so no cache helps, and one Ed25519 check costs about as much as a whole proof. |
| The account, sealed for the proof servers, which make each tag from a nonce and an asset | The simplest, and it covers every asset. But the one server that faces the public would learn names beside balances. |
| A mark for each asset that the link names, and no more | `key`, `prove --all` and the page's "name another asset" would stop working. |
| The root of a tree of the account's tags in every asset | The issuer needs the asset list, and a phone hashes 30,000 times for 10,000 assets. An asset that the ledger lacks cannot be proved absent. |
| Every check goes to a ledger node | Users would load the ledger, and get nothing while it is down. |
| **Marks for the named assets, and the account sealed for the ledger nodes, which mark others on request** | Chosen. The usual check needs no other server, and a proof server learns no name. |

A client that gets 403 swaps its token at `/v1/tokens`, and asks once more. The new token has the old one's time and account, so a thief with a whole link gains no time, and a customer gains no other account.
That route is the only way from the public to a ledger node. So a proof server first checks the seal's own mark, and then paces the questions to 1,000 a second or 100,000 assets.

The seal is SIV on HMAC-SHA256, which all three issuers had already. It needs no randomness, so the spec has a worked example and the issuers are compared byte for byte. Every name is padded to 128 bytes.

## The time

A token has its time of issue, and the control record has how long that lasts. So an issuer needs no setting, and a shorter time ends the links that are out.
A longer one is a weakening, and can be set to need two people. It used to bring them back, [and no longer does](link-ages.md). A token from over a minute ahead is refused, or an issuer with a wrong clock would make long ones.

A proof server that was down during the change would honour old links until its next question about the roster. So it asks for later records before its first answer.
One that reaches neither the store nor any member with the change goes on as it was, and `links` names it. That is [an open bug](bugs/cut-off-proof-server-honours-ended-links.md).

A tester found three faults in the first version:

| Fault | Fix |
|---|---|
| It took the first answer, which came from a relay that had been down with it. | It takes most ledger nodes' word, or else every answer and the store's. With the ledger silent, a start takes up to 2.8 s longer. |
| A server that could not save the record never went by it. | A record that verifies counts for links at once, saved or not. |
| One ledger node with a slow clock replaced its keys with old ones, for an hour. | Keys are merged, and the next node is asked while today's is missing. |

## The keys

Marks are under a key for each day, which derives from the secret. A ledger node gives proof servers a week of them ahead, and they keep those on disk.

- One key for ever would let the thief of a proof server make tokens for ever. A generation in the record would have to reach every issuer, and those follow no record.
- The price is that new links stop a week after the last ledger node. `links --last forever` works without them, if the anchor is in reach.
- A key that did not derive from the secret would blunt a leak of the secret. But every place that has the one needs the other, so they would leak together, and it would need a way to change it on every issuer.

## Which links have tokens

Released programs may rely on an account always getting the same key and link. So those have a token only once `issuer/` has the file `links-expire`, or when the caller asks.
The link service always adds one, and servers ignore it until it counts. So the web tier moves first, and nothing is copied when the setting changes.

## What it costs

One proof server on 8 cores of an EPYC, flat out over TLS, with 20 million entries and batches closing. Each request has a new token, and every answer is checked. `bench/cluster/proofs.sh` ran the loads in turn, 6 s each, three times over.

| The server's CPU, in µs | For ever | With tokens | Means differ by |
|---|---|---|---|
| A proof, in binary | 67.0, 61.6; 67.4, 62.9; 61.6, 63.1 | 63.5, 62.7; 65.1, 67.1; 69.2, 65.1 | 2.4%, and 7.7% in the worst of the three |
| A page's whole check, in JSON on a new connection | 580, 600, 578 | 602, 584, 571 | Nothing, and 3.7% in the worst |

The target was a tenth. The difference is no larger than that between runs. A token adds 336 characters to a link, and 20 for each asset. What `/v1/tokens` costs a ledger node has not been measured.

## What is left

- A leaked secret is for ever. So is what a thief has read, and an open auditor or a proof server still sees the balance behind any tag that it is told.
- A thief of the web tier's password gets any account's link until the password changes. The link service has no limit on its rate.
- No single link can be withdrawn early. Shortening the time ends them all.
