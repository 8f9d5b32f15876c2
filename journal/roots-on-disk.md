# The whole window at any memory size

This went with the copy-on-write tree. See [the in-place engine](in-place-engine.md).

## The problem

At a million entries, batches of 50,000 and `memory_mib = 780`, a proof server answered 503 for 43 of the latest 100 roots while
`/readyz` said 200. To stay within its memory the store dropped its oldest versions, and then folded past them. So a restart could
not bring them back, and a ledger node in that state gave out pieces too recent for a new server to fill its window.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Turn versions into outlines sooner | It would fit this case, by arithmetic. But every change of the window stays in memory: 7 GB for batches of a million. |
| Never fold past the window, and let the kernel page the overlay out to a file | Little code. But the memory would no longer be ours to bound, and the newest version reads the same pages. |
| Rebuild the slice from a pin and the hubs' deltas, as `rebuild` does | A proof would need a hub, and up to a day of deltas. |
| Keep old values, and go back from the newest version | A restart would need them on disk, synced, in a new format. |
| **Let folding run ahead for the live tree alone, and keep the changes that it absorbed in a scratch file** | The segment with the slice's name never passes the window, so a restart and a join need no new code, and no format changes. |

Keeping every segment that a fold leaves behind was simpler, but a store with almost no memory folds at every batch. That is 100
open files for each of 64 slices. So one segment of a slice waits at a time, and the others never get a name.

A proof hashes the whole slice, since an outline for each version is itself memory that may not be there. The runs are merged as
streams, 128 records of each at a time, and only one cell of about a thousand entries is held. The scratch file has no checksum:
the proof is verified before it leaves, and a failure has the slice repaired.

## Measured

One ledger node and one proof server, 250 batches, then one request for each of the latest 100 roots, and the same after `kill -9`. The
machine was shared and heavily loaded.

| | Proved | Oldest 30, p50 | Slowest | Newest 30, p50 | Peak resident | Open files |
|---|---|---|---|---|---|---|
| 0.3.0 | 57 | refused | | 0.7 ms | 1.65 GB | 82 |
| 0.3.0, restarted | 57 | refused | | 1.0 ms | 1.40 GB | 101 |
| Now | 100 | 21 ms | 48 ms | 1.2 ms | 1.76 GB | 372 |
| Now, restarted | 100 | 21 ms | 56 ms | 1.6 ms | 2.07 GB | 99 |

Each is one run. 0.3.0 was the released build, at a load average of about 45 on 32 cores. The other was the development profile, at over 200, so the two
are no comparison in turn. Both hold about twice `memory_mib`; [much of the excess is the allocator's](readings/followers.md#where-a-proof-servers-memory-goes).

## What went wrong

The store's tests passed on a disk in memory, and on real files no waiting segment was ever installed. It was renamed while open,
and a real file's sync fails once its name has changed. The test with real processes found it by waiting for the segments to move.

## What is left

- At 300 million entries a slice has 4.7 million, so such a proof should take about a second, and one with tags in every slice a minute. That was not
  measured. Holders of key ranges and `prove` [wait for it](readings/followers-again.md#waiting-for-a-root-on-disk), and the page gives up after 20 s.
- Segments that 0.3.0 folded past the window stay too recent until more batches come. The server is not ready meanwhile.
