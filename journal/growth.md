# Two billion entries

Nothing here was run at that size. The largest disk at hand held 900 million, and [those runs](earlier-runs.md#the-largest-ledger)
give the curve: 20.8, 24.0 and 28.4 ms to root at 100, 300 and 900 million. That is about 4 ms for each factor of three.

| | 900 million | 2 billion, estimated |
|---|---|---|
| To root, with the finest tree and segments cached | 28 ms | 32 ms on 8 cores |
| Segments, open and blind | 45 GB, and 58 by arithmetic | 100 and 128 GB |
| Memory for that tree, with 100 versions | 40 GB | 80 GB |
| Memory for a coarse tree and cached segments, which costs about 13 ms more | about 55 GB | 120 GB |
| Folding, at one cycle in 600 batches | 78 MB a batch, taking 148 ms | 170 MB a batch, or 340 MB/s, taking 330 ms |
| Building the tree at a restart | 41 s, or 27 for the coarse one | 90 s, or 60 |
| A new follower's download at 1 Gbit/s | 6 min, by arithmetic | 13 min open, 17 blind |

An earlier estimate, from 30 to 300 million on Zen 3, had 18 ms for each factor of ten and so 55 ms. The slope is half that on today's engine and Zen 5. Its figures for
folding and restarts, which are linear, held.

## What gives way first

1. **The page cache.** With nothing cached a root took 441 ms, not 40. A ledger node of 32 GiB gets there well
   before a billion entries. The rest of the curve is gentle, and this is a cliff.
2. **Folding.** 340 MB/s for ever is all that a small cloud disk gives, and the log syncs on the same one. A cycle six
   times as long brings it back to today's rate, for 11.5 GB of unfolded changes at most and a longer replay at a restart.
3. **Restart and joining** pass their 60 s and 10 minutes. Both are linear, and both divide by key range.

Followers already split. Eight ranges make each as large as a node of 250 million entries, with an eighth of the changes.

## Ledger nodes need not be split

Three machines of 32 cores, 256 GiB and a local SSD hold it, and 64 slices give 32 cores work. That is ordinary hardware, and
a split puts more machines in the tail of every root. It would pay at about 10 billion entries, where the segments pass
500 GB.

## If they must be

Keep one log and one seal, and split only the tree.

- A ledger node becomes a head, with the log, the secret and the signing key, and a worker for each range of slices.
- The head tags the rows and sends each worker those of its slices. An entry lies in one slice, so netting and overdrafts
  need no other worker.
- A worker stages its slices, and returns their summaries and refusals. The head joins them as `Replica::join` does
  now, and tells every worker to publish or discard.
- New assets are listed before staging, from the rows alone, so the head does that too.
- A worker keeps nothing that a restore cannot rebuild. A node that lacks one gives no verdict, as with a damaged slice.

Roots, headers and the agreement of a majority stay as they are. The cost is one more round trip and one more copy of the rows.
A log for each range was set aside: one bad row rejects the whole batch, so every batch would need a commit across logs.
