# A fourth reading of history

Read: the fixes of [the third reading](history-third.md), against the lines that they changed in the manual. Also the archive's writer,
and the feed's board but for `coverage.rs`. No code was changed, and no test suite was run. The trials below were by hand, on a debug build.

## One find

A hub does not notice that a `board/N.cosignatures` was damaged while it runs, and `can-stop` still counts it as a copy.

With two relays at `board.keep_batches = 2` and 70 batches, ten records of relay-2's first file were zeroed in place.
`can-stop relay-1` still agreed, and the file stayed as it was. Once relay-2 had restarted, the file was written again, at its full size.

By the code there are two causes. `group_sums` keeps a file's sum for as long as its size is the same. And `Window::wants` turns away
what `filed` says is on disk, so a fresh sum alone would not mend it. A cosignature is lost only if the other hubs' copies go before that restart.
Deltas have a scrub, and these files have none. One should read them now and then, and set both the sums and `filed` from what it finds.

That was done afterwards. Each call for the sums reads 16 files again, in turn, and a file that has lost something is struck from `filed`. Reading them
all at each round was set aside: a week's files are gigabytes. So in a large archive damage still goes unseen until its file's turn, as with deltas.
`old_cosignatures_that_rot_under_a_running_relay_are_copied_again` fails without the fix.

## Suspicions that did not hold

| Suspicion | What was seen |
|---|---|
| `can-stop` refuses for ever under default settings. | All hubs have the same limits, so none outlasts another. With three ledger nodes, two relays and two proof servers, it let each go. Nothing had been pruned yet. |
| A cluster with nodes of 0.3.0 no longer pins. | One ledger node, relay and proof server were new, and the rest were 0.3.0. Genesis and a pin ordered by each release got two copies, both releases listed them alike, and `can-stop` let each of the seven go. |
| The backlog's test was weakened. | It only gained batches on the same day. Its assertions are unchanged. |
| The backfill's tests were weakened. | They still compare the whole answer, which now has one more field. |

Nothing was found in the archive's writer.

## Worth knowing

- While a node of 0.3.0 is in the cluster, nobody writes `pins.joined`. New nodes then listen at each start, which can only keep pins longer.
- By the code, a `pins.keep_ms` that is far too large on one proof server now binds all of them, and `unpin` does not end a promise. This costs only disk.
