# The exchange's client in Python

It was written from `docs/ledger-api.md` and the spec, without reading the Rust or the TypeScript. That tests the
documents as much as the ledger. Figures are from a shared 32-core machine at a load average of 145 to 215.

## One asynchronous core

A paused leader closes no connection, so a submit has to wait for an answer and look for a successor at once, and then
drop the loser.

| Option | Outcome |
|---|---|
| `http.client` and threads, as the auditor has | Not built. A blocked read cannot be cancelled, so every failover would strand a thread. |
| `asyncio.Runner` behind a lock, for blocking callers | Not built. `outcome` would queue behind the very submit that it is meant to end. |
| `aiohttp`, with a thread for blocking callers | Chosen. The retry rules exist once. Only `rootbook.exchange` imports it. |

Nodes are polled each at its own pace, not in rounds: during an election a round would last as long as the paused node's
2 s. The first version also polled that eagerly while it waited for an answer, and a 50,000-row submit made 11 calls.
At one poll in 150 ms it made 5, and its CPU fell from 32 ms to 18 ms in adjacent runs; a later run gave 26 ms.

A one-row submit took 6 ms of CPU, and we suspected TLS handshakes after cancelled calls. A profile of 100 submits had
none, and no hot spot. The largest part of its wall time that is ours is syncing `exchange/seen`: 12 of 33 ms, and 24 of
51 ms in another run. We kept that before the return, since the header is what stops a rolled-back ledger from forking.

## Open batches

An open batch is given an ordinary `Changes` or `Balances`, and sends what is added to it. So there is no second set of `credit` and `debit`, and after an `Unknown` the same object goes
to `submit`. The sender looks for new rows every 5 ms. Waking it for each would cost a call between threads on the caller's path.

A whole batch takes its turn and then sends. An open one sends at once, and takes its turn only for the close. Otherwise one that was forgotten would hold up every later submit.

Rows go plain. Adding one already takes 2 µs, and we judged, without building it, that packing in Python would cost more than the 0.2 µs of link that it saves.

Both libraries on the same ledger, at a load average of about 50, in ms:

| | Before | Now |
|---|---|---|
| `submit` of 50,000 rows, three medians | 69, 86, 110 | 69, 94, 70 |
| `close` of the same rows, sent ahead | | 22, 17, 12 |
| A submit just after the leader is killed, two medians of 7 | 74, 80 | 48, 30 |
| … or paused | 547, 557 | 291, 336 |

With a paused leader each run has two humps, near 150 and later, and the worst was 563 before and 697 now. The first version was *slower* after a kill, at 86 against 65. It had calls waiting on every node for the next
term, but a new submit slept through their answer, in its head start for the old leader. That search is one for each term, not for each submit, since cancelling a call closes its connection.

## Mistakes that the interface rules out

- Outcomes raise on `bool()`. Otherwise `if exchange.submit(...)` would take a rejection for a success.
- `Decimal` arithmetic rounds to 28 digits by default, and an amount has up to 39. Rows use a context of their own that traps.
- `after` has no default, so leaving it out is a choice.
- The issuer looks at `trust.json` on each call. A web process would otherwise certify with a stolen key until it restarted.

## Tests

A go-between stands before each real ledger node, so a fault lands at a chosen point: before the request, once it is in the
log, or on its answer. The 400, 429 and 507 in those tests are the go-between's, not a real node's. Four planted
mistakes each failed their test: a new ticket for each attempt, no ticket 0, no search for a successor, and a timeout called
rejected.

With only two tries to date a fence, as before, the test of slow tickets fails. Another test takes 0.3.0's library from the history, and runs it against today's ledger.

Joint receipts have no vectors. So a test alters real receipts and statements field by field, and demands the verdict of
`rootbook verify`. It found one disagreement: Rust reads a statement's asset names in either case, and the spec did not
say so. All 25 vectors for statements had passed. The spec now says it.

The rule that a retired key names no successor left a gap in the vectors. The planted mistake "a handover lifts a key's
last batch" stopped being caught, because the new rule refuses the old case earlier. It still matters when *another* key
hands over to a retired one. A Python test holds both verifiers to that case; no vector does yet.
