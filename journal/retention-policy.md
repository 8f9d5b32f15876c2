# The one rule that deletes

Each node once decided alone, from timers, free space and its peers' word, whether the last copy of a delta could go. That lost history. Now one policy says what a store keeps, and a *keeper* task applies it.
[The layout](store-layout.md) has the objects.

## A chain of editions, and not log commands

The first plan made retention and holds commands in the ledger's log. The policy is instead a chain of write-once objects, `forever/policy/N`. A command takes effect when its writer creates the next one.

| | Log commands | Editions |
|---|---|---|
| Formats | The log, checkpoints and the anchor's slots all change | One new object |
| A restore | Must carry the policy over | It is there already |
| A store that is put back | The log's floor may have no snapshot in it | The policy goes back with what it governs |
| A backup, or an auditor's store | Has no log, so needs a second mechanism | The same code |
| A relay that must tell 410 from 503 | Asks a ledger node | Reads the store |
| While the store is away or full | Commands are still taken | No command is taken |

Each edition holds the whole policy and is written twice, so only the newest matters. A name that one edition does not keep is kept by no later one, so an old edition removes too little and never too much.
An hourly tick of up to 5.7 KB comes to 100 MB a year, and each hold in force adds about 1 MB a year. A pin a day for seven years would so cost 3 GB in the last year. The limit is 10,000 holds.

The first form searched for the newest edition from the last one known, and took a lost edition for the end. A process could then write its own in that place, and have a command confirmed that nobody would read. A writer now lists first.
An operator's command names the edition that its sender saw, so a paused node cannot pass it on late and undo a later keep or hold.

## Time

No wall clock enters the rule. A *tick* adds what a keeper's stopwatch has counted since it saw the last one. The stopwatch is read four times a second and drops any lap of over a second, since a pause and a jump of the clock look alike.
So time in which no ledger node runs does not count, and a restart of all of them loses up to one tick. Both keep history longer.

A tick is measured after its writer has read the edition before it, and counts only as the very next edition. So running time between two ticks is never more than real time, and no margin is needed.
The first form added an hour to every period, which made a keep of seconds impossible. A new hold ignores the next tick, which counts time from before it. The date that `pins` shows is only a label.

Ticks come at a sixteenth of the shortest keep or hold, between a second and an hour. They stop when every batch has reached the keep and no hold has an end.

## The floor's grain

The floor first moved by whole large blocks. With a batch an hour, that is 15 years. Now each tick *marks* the newest stored batch, and a mark is dropped when its neighbours are within a sixteenth of their age.
The floor may rise to any batch up to a mark that has reached the keep, except the latest 100. That batch gets a snapshot, and so does each hold that the floor passes. The spacing of the marks is all that rations those snapshots.

From `the_floor_follows_any_keep_closely_and_never_early_and_an_edition_stays_small`, which drives the policy alone. No batch went early, and none stayed over a sixteenth longer.

| Keep | A batch every | Snapshots in one keep | The policy's size |
|---|---|--:|--:|
| 60 s | 50 ms | 16 | 370 bytes |
| 30 days | hour | 23 | 2.1 KB |
| 7 years | 500 ms | 30 | 5.7 KB |

A sixteenth of seven years is five months, or up to 20 TB at full load. A finer grain would cost its share in every edition.

Objects are named by their first batch, so a floor inside a span is a problem.

| Option | Why not |
|---|---|
| Name every span from the floor | Each rise rewrites fronts, cells and blocks, 65 GB for a large one, in a race with the uploader. |
| Never rename | A large block that is not made yet could not be, since its start is swept. A keep that is later lengthened would then never merge again. |
| Rise only to multiples of 64 | With a batch an hour, 30 days become 33. A trial with 150 batches would drop none. |

Chosen: a run has an *origin* beside its base, and spans are named from that. In a large block that is made, the origin stays, and the block goes once the floor has passed all of it. In the stretch that is not merged,
the origin follows to the multiple of 64 below the floor. Small spans so never change their names.

One cost remains. Changes below the floor stay in a cut block, though nothing serves them: up to 63 batches, or a large block's. The cut small block's batches keep their own objects too, [or it could not be mended](bugs/cut-block-cannot-be-mended.md).

## The keeper

It keeps nothing on disk, and any two write the same bytes. Ranks only save work: a later one steps in when a job has stood for five seconds, plus its size at 200,000 versions a second. In one run of a debug build on a busy machine, a small block of 1.6 million changes took 1.5 to 2.5 s
in a folder, and a floor with two snapshots of 1.2 million entries about 7 s. A large block has not been timed at full load.

Small blocks, medium ones, the sweep and the scrub each have a low-priority thread. The floor, large blocks and snapshots share one, since a rise may rename the block in the making. The threads use the node's runtime for timers and sockets.
A runtime of their own would own the connections that they open, and an upload that drew one from the pool would wait for a sort.

- **A sweep** goes by an edition that it has known for a sixteenth of the keep, between 3 seconds and 10 minutes. In each folder it stops at a page of locked objects, and tries one more page from where the last sweep stopped.
- **A scrub** reads 8 MiB a second, counting 128 KiB for each request, and a quarter of that for each rank. Seven years at full load so take over a year. Each pass starts at a random place. A saved position was not chosen, as it would be the keeper's only state.
- **A full folder** draws on a reserve of 4 MiB, for editions, headers and small snapshots. It frees only what the next write needs, since queued uploads take any room at once. In a full bucket, the operator removes `recent/medium-blocks` and `recent/snapshots`, which only make reads quicker.
  If a new snapshot does not fit, the floor rises to the end of a large block, which has one.

## What the tests found

`crates/archive/tests/history/keeping.rs` races three keepers on a faulty store, kills them, and proves the floor and every hold each second. It found nothing. Review and tests of single faults found more:
one damaged object of headers below the floor stopped the floor for good, and a lost first edition passed for an empty store.
