# A reading of history

Read: `docs/regulators.md`, retention and backfill in `docs/feed.md`, and the runbook on replacing nodes. They were held against `crates/history`
(all but the slice file and the merge), the archive's writer and retention, the backfill, the cosignature files, the ledger's bases, `can-stop`, `prover remove` and `--at`.

## Finds

| What went wrong | Kind | Why no test saw it | Fix |
|---|---|---|---|
| A ledger that restarted after folding genesis, and before pinning it, had no base for the first day. | loss | Small ledgers write the pin in milliseconds. | [Hard links](../pinned-batches.md#bases-on-ledger-nodes). |
| A proof server that had lost its orders said "not pinned" while the ledger nodes, which had them, were silent. | wrong answer | The ledger was always up when a disk was emptied. | Some ledger node must answer too. |
| `--at`, during the drain of a backlog, gave whichever batch the ledger had reached after 2 s. It added a note, unless one more batch came just then. | wrong answer | Tests asked before or after a drain. | It waits while the ledger advances, and refuses after a minute. |
| `can-stop` took one late answer from a proof server for "has no pins". `--wait` polls, so one would do. | loss, if its disk was then emptied | No test paused the server that was asked about. | It refuses, as it does for a silent hub. |
| A pin's front that could not be read at a start passed for missing. It would be made again from the archive, and saved over the cosignatures. | loss | Tests flipped bits, and never failed a read. | The start fails, as it does for the orders. |

Ledger nodes also kept nine daily pins that a healthy cluster does not need. [Now they keep none](../pinned-batches.md#bases-on-ledger-nodes).

One test had become weaker. Once ledger nodes knew the orders, `pin` never gave a shorter order, so no real process had to merge two. The test now removes
the ledger node's copy. The other changes to the tests of pins, proof servers and the feed are as strict as before.

## Suspicions that did not hold

These were settled by reading.

- A replaced hub ages its archive from a leapt time: it takes the earliest of its peers' clocks, and expires nothing until then.
- The backfill gives up a batch that a silent hub has: it reports a lack, and `can-stop` waits.
- A crash loses the one copy of a long asset list: there are two, both written before a batch that needs them.

## What is left

- With the ledger idle and a spool not yet drained, `--at` gives the newest batch and a note. The ledger cannot tell that from a quiet exchange.
- A ledger node that has genesis only as segments, with no slice pinned yet, does not count it in `can-stop`.
- Whether a base replays is judged by its next delta alone, so a gap within a day goes unseen.
- The retention clock stands still while a node is down, so that node keeps history longer.
