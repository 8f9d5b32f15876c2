# A second reading of history

Read: the fixes of [the first reading](history.md), the keeper and its bases, `can-stop`, the backfill, the retention clock, and the archive's writer,
asset files and mender. The cosignature files were not read again.

## Finds

Each has a test in `tests/commands/past/bases.rs`. The first three tests failed on the binary from before. The fourth loss was shown on it by hand.

| What went wrong | Kind | Why no test saw it | Fix |
|---|---|---|---|
| With no room for the pin of genesis, all three ledger nodes could be emptied in turn, each with `can-stop`'s consent. | loss | The pin was always written first. | A ledger node's catalog lists the segments that it keeps of genesis. |
| After a delta was lost in the middle of a day, `pins` still said that every batch could be rebuilt, and ledger nodes kept no base past the gap. | wrong answer, loss | Tests lost deltas only from the old end. | Hubs list their runs at `GET /v1/deltas`, and a base counts only if they lead to the next. |
| A proof server with an empty disk, after a backlog longer than `keep_ms`, pinned none of its days, genesis included. | loss | Servers from `init` start at genesis, and so do their clocks. | A new clock is set back once to each other node's. |
| After a backlog, a ledger node without proof servers kept only its two oldest bases. When its clock took up the leap, both went at once, and no batch of the last seven days could be rebuilt. | loss | It takes a week or two of running. Removing the clock's file has the same effect. | It keeps two bases by the clock's time, and two by the newest header's. |

The last two have one cause. The retention clock was added so that a leap deletes nothing, and the code around it still assumed that every node has the same time
and that it moves a day at a time.

A new clock could have followed the slowest node for good. But setting a clock starts its period again, so nodes would hold one another back for ever.
Nor can a proof server take a ledger node's time as it is: it keeps 35 days where that keeps 7, and would schedule pins for which nobody has a base. So it adds the difference.

## By hand

With default settings, three ledger nodes, and at most two relays and two auditors.

| Steps | Result |
|---|---|
| Back up at batch 20, go on to 400, empty each relay in turn, lose the ledger's disks | `restore` reached 400. Batch 30 pinned with both cosigners. |
| Extend a pin while one server is down, and swap | It proved after its first end had passed. |
| The first proof server after 1,500 batches | Genesis was pinned and proved, and batch 7 had the right total. |
| Spool a credit, note the time, drain later | `totals --at` had that credit, and not the next. |
| 20,000 assets and one more in each of 1,200 batches, `memory_mib = 512` | In a debug build, a ledger node had 535 MiB resident and the relay 176. In a run of 3,000 they levelled off near 640 and 160. After 1,200 the archive took 15 MB. With both asset files removed, the relay wrote them again, and `check` found no damage. |
| A ledger node with 3,000 inodes and a relay with 300, after 3,500 batches; the rest used up, and both restarted | Both rejoined. With 1,400 inodes the ledger node had not, some seconds later, and `status` named the inodes. |

## Suspicions that did not hold

These were settled by reading.

- A crash between the two asset files loses a list that a batch needs: no batch is written until both are.
- A file system that counts no inodes has its archive pruned to nothing: it is taken to have no limit.
- A replaced hub that restarts before it has learned the time expires history: its clock is saved at 1970 first.

## What is left

- A new proof server that restarts before any other node has answered it keeps the newest header's time.
- After `pins.keep_ms` is lowered, a new server does not copy the older pins that the others still keep by promise.
- `can-stop` compares a relay with what the others would keep. So it does not protect the one relay whose retention was raised.
- A proof server that replays at a start can set its clock back to that batch's time, and then keeps pins longer.
