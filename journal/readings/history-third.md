# A third reading of history

Read: the fixes and leftovers of [the second reading](history-again.md), the keeper, the retention clock, the backfill and `can-stop`.
The cosignature files and the archive's writer were not read again.

## Finds

Each has a test in `tests/commands/past/newcomers.rs`, which failed on the binary from before.

| What went wrong | Kind | Why no test saw it | Fix |
|---|---|---|---|
| After `pins.keep_ms` was lowered, a new proof server neither copied the older pins nor counted them as pinned. | wrong answer; loss if the old disk then failed | Only the server that had made the promise was restarted. | Catalogs carry each pin's promise, and every proof server takes it on. A promise is a fixed date, so servers cannot keep a pin alive for one another. |
| A new server that restarted before anybody answered kept a leapt time, and pinned none of a backlog's days. | wrong answer, loss | Having saved a clock passed for having joined. | It listens at each start until `pins.joined` says that every node has given its time. |
| `can-stop` let go the one relay whose retention was raised. | loss, if its disk was then emptied | All hubs had the same settings. | A hub is no copy of one that is set to keep more, and alone has some delta. |

Comparing the deltas alone would have been simpler. But like hubs prune at different moments, so one of them could seldom be stopped.

## A test that failed on some runs

`the_last_seven_days_keep_a_base_when_the_clock_takes_up_a_backlog` removed a clock, and took the new one to begin at the newest header's time.
It failed in 2 of 6 runs: those in which the node came up at batch 5 of 12, and replayed the rest. The clock then began at the earlier time,
which only keeps bases longer. So the premise was wrong, and the test now first folds up to the last day. It then passed 6 of 6.

## Memory with many assets

One ledger node in a debug build, with 20,000 entries, one row a batch and `memory_mib = 512`. Anonymous resident memory, in MiB:

| Assets | Batches | Memory |
|---|---|---|
| One | 2,600 | 294 |
| 20,000 | 900, 2,700 | 372, 374 |
| 20,000, and one more in each batch | 900, 3,700, 9,700 | 613, 692, 785 |
| The same, with `MIMALLOC_PURGE_DELAY=0` | 6,000 | 349 |

So it is not level, as the second reading thought: it rises about as the list does. About half is freed memory that the allocator keeps.
Which allocations leave it behind was not found. `docs/engine.md` now says what `memory_mib` does not count.

## What is left

- A joining server whose peers all answer before they have worked out their own schedules may call a backlog's day unpinned until its next round. This is from reading.
- `can-stop` does not protect a hub that keeps more only because its disk is larger.
- A node that replays at a start sets its clock back to that batch's time, and then keeps pins longer.
- Memory was not followed up to the limit of 65,536 assets.
