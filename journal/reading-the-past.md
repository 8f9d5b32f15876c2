# Reading the past

A receipt at an old batch took 5 to 45 s, because it rebuilt a slice from a daily pin. The target is 1 s at any age, for the whole command, at 300 million entries and from a store 30 ms away.
The store's first reader took 530 to 817 ms for the proof alone, over half of it in eleven or more round trips in a row. It also held a whole slice in memory, which is 2 GB at 2.5 billion entries.

Every time below is from a debug build on 32 cores with a load average over 50. Nothing here was run at 300 million entries.

## Through the nodes

Commands read the store's objects through `/v1/store`, and do the hashing themselves. So they need no keys, an outside auditor needs only a relay, and the same code runs offline.
Having a node rebuild and send entries would be fewer requests, but the command must hash them anyway, and the node's cores belong to roots and recent proofs.

A node answers at most 8 MiB at a time. It has 256 turns, or 32 on a ledger node, and a read takes one for each MiB. No member gets more than half. A folder's reads have threads of their own.
Absence is 204, since a node without the routes answers 404, and a node gives it only once it has found this ledger's policy in its store.

## Round trips of `prove --at`

They were counted on a ledger of 900 batches, with MinIO behind a proxy that held each of the relay's reads for 500 ms and logged it. The command took 3.3 s, for one asset and for eight.

| In a row | Reads | Meanwhile |
|--:|---|---|
| 1 | The policy's edition | The search among the feed's headers |
| 2 | The front, the cells' head, the assets, and the manifests of the snapshots and of the batch's three blocks | The listing of cosignatures, then their packs |
| 3 | The batch's cells, and the spare names of what was absent | |
| 4 | The manifests of the other small and medium blocks, and the fronts of unpacked batches | |
| 5 | Each layer's index, for every cell | |
| 6 | The chunks | |

So it is **six, or five once the batch is in a large block**, which has no fourth step. `crates/history/tests/past/round_trips.rs` holds all but the first to that on a paused clock.
The search asks a feed server about seven headers at a time: by arithmetic, ten rounds for seven years. Those, and a few more for the head and the header, go only as far as the relay.
A command makes 64 requests at once, so a recent batch with 290 requests takes two or three rounds more, and so do many assets.

| Change | What it saves |
|---|---|
| A node says which edition it knows | A search of the chain, which is about 30 reads in a row after seven years |
| All three levels' manifests are asked for at once, and remembered for the batch | Two round trips for each level that is not made yet, and every manifest's read for each further cell |
| The layers are found while the front and cells are read | Two or three |
| A snapshot and the changes since are read side by side | Three |
| A snapshot's chunks are merged in order and hashed in vector lanes | A hash table and a sort of every entry, and a second hashing of the cell for the walk |
| No pool of threads | A header's check no longer waits for a thread of low priority. The small ledger at 30 ms went from 350, 400 and 450 ms to 310, 320 and 340 |

The first five were not timed apart. With the middle four, an example that [`full_day`](runs/store.md) has replaced gave this for one cell of the full ledger, in one run each:

| Batch | Before | Now |
|---|--:|--:|
| The first of a large block | 530 ms | 220 ms |
| Its middle | 559 ms | 314 ms |
| Its last but one | 643 ms | 284 ms |
| After 46 blocks and 63 unpacked batches | 817 ms | 284 ms |

That leaves out the policy, the search and the time to move 19 MB twice.

## A portfolio

At 300 million entries, with an erasure-coded MinIO, `prove --all` of 200 assets took 13, 18 and 29 s at batches 100, 300 and 700. One asset took 0.7 s.
The time grew with the layers: 3, 6 and 12, at two requests for each cell and layer. So the last made about 4,800 requests, at 165 a second, which is [about what such a MinIO gives](pacing.md).

| Change | What it saves, by arithmetic |
|---|---|
| A part's whole index is read once | 4,800 requests become 2,600 there. Nothing in a large block, where each cell has a part of its own |
| Twelve cells at a time, and not three | Three quarters of the waits, on a store that has room for that |
| Only each entry's last version is decoded | 21 of 22 amounts, in a large block |

Together, the last two answered [3.4 times as many checks](served-pins.md#a-crowd-at-a-batch-that-is-not-served) in a short crowd on a small ledger. **None was timed by itself, or at full size.** The example `full_day` now prints a portfolio's CPU time and requests, and has not been run since.
`past.entries_per_s` keeps a lasting crowd from using that width: after five seconds' worth, each line rebuilds 3 million entries a second.

A second and tens of requests stay [out of reach](past-portfolios.md). `--all` proves 192 absences, each of which needs its whole cell.

## What is still slow

- **Offline, the same command took 35 round trips.** Eighteen found the store's last batch, and four the policy. Both grow with the logarithm of the age.
- **A batch with no cells takes its whole slice.** The newest 63 have none yet. The exchange asks a proof server for those, but an auditor cannot.
- **A relay that hangs** costs a second for the store, and the feed's time-outs for headers and cosignatures: 6 s in all.

## Rebuilding

A slice is read in pieces of at most half a million entries, eight at once over all slices, and its pieces' hashes must join to the signed one. So memory does not grow with the ledger.
Smaller pieces would take less, but each costs two requests for every layer, and the newest batch has up to 47 layers.

With 6 million entries and 20 batches of 50,000 changes, through a relay with a folder store, run alternately:

| | The release before, optimised | This, a debug build |
|---|--:|--:|
| `totals` | 1.12, 0.63, 1.03 s; up to 482 MB | 1.23, 0.72, 1.21 s; up to 632 MB |
| `rebuild --out /dev/null` | 1.31, 1.32, 0.91 s; up to 660 MB | 1.43, 2.37, 0.76 s; up to 804 MB |
