# Users ask about a time

## The problem

A customer who disputed last week's balance could not ask for it. The public port proved any kept batch, but only by its number, and nothing listed what had changed.

## Showing that a batch is the last before a time

| Option | Verdict |
|---|---|
| The client searches, with `GET /v1/roots/N` | Seven years take 29 calls in a row, each with its cosignatures and its turn at the store. |
| The server names the batch | It could name any earlier one, and so hide a deposit. |
| The server adds the next header, signed | The ledger can sign a second successor with a later time, which no auditor ever sees. |
| The server gives the next header, cosigned | Chosen. It is one more call, and the proof is then an ordinary one at a named batch. |

The next header is not in the receipt, since verifiers of 0.3.0 refuse unknown fields. A receipt proves its batch, and a statement's signature covers the times.
Why a time has no batch comes as a field of a 200, so that no client reads prose. A stale server answers 503 and never "unsettled".

## The ration

Searches and lists take the turns of [past proofs](past-proofs-in-public.md), and so do a list's hashing and JSON. A search is one turn. A list is one for each round of about 25,000 changes, and lists get half of the turns at most.
The statement reader's own rounds are ten times that, so an account that changes in every batch would have been read for 131,072 batches before its refusal.

A test build, 200,000 entries, 640 batches in a folder, on 32 cores with a load average of 130. The client is Python. The flood is 30 connections, each asking in turn about a time and for a list of 8 tags, one of which changes in 600 batches.

| Request | p50, ms | p99, ms |
|---|---|---|
| A time, alone | 8 | |
| A list of that one tag, alone, three times | 68, 73, 38 | |
| A recent proof, alone | 2.4, 2.0, 1.7 | 8.5, 6.3, 5.7 |
| A recent proof, during the flood | 2.2, 1.9, 2.5 | 10.2, 8.2, 9.2 |
| The flood's times | 10, 8, 13 | |
| The flood's lists | 502, 454, 611 | |

The p99 rose by 2 to 3.5 ms. We did not find out whether that is the flood's HTTP on the shared event loops, or the busy machine. Nothing was timed on a long history or a distant store.

## What one check costs

Chromium, a link of 8 assets, 30 auditors, and a proxy that ends TLS and plays TCP's handshake and slow start from ten segments. Its round trip is 2 s, so the whole part of the time divided by that is the count.

| | Time in round trips | Connections | Received, kB | Signatures verified |
|---|---|---|---|---|
| `2124f31e` | 10.44, 10.32, 10.36 | 2 | 112 | 64 |
| Now | 6.40, 6.47, 6.38 | 1 | 62 | 33 |

The changes were timed only together. By counting, `credentials: "same-origin"` saves the second connection's two trips, `/v1/checks` one, and gzip one. Remembering verdicts saves 31 signatures and no trip.
The six are TCP, TLS, two for the page, the trust file and the check. Five would need the trust file inside another answer. The page is 38 kB in gzip, and at about 43 it takes a seventh trip.
