# Two billion entries

Nothing here was run at that size. It is worked out from the engine's curve at commit `63d119c`, on 8 Zen 3 cores: 22.0 ms
to root at 30 million entries, 30.4 at 100 million and 39.9 at 300 million. That is about 18 ms for each factor of ten.

| | 300 million | 2 billion, estimated |
|---|---|---|
| To root, segments cached | 40 ms | 55 ms on 8 cores |
| Segments, open and blind | 15 and 19 GB | 100 and 128 GB |
| Memory to keep open segments cached | 24 to 32 GiB | 160 to 210 GiB |
| Folding, at one cycle in 600 batches | 25 MB a batch | 167 MB a batch, or 334 MB/s |
| Building the tree at a restart | 14 to 17 s | 95 to 115 s |
| A new follower's download at 1 Gbit/s | 2 min | 13 min open, 17 blind |

## What gives way first

1. **The page cache.** With nothing cached a root took 441 ms, not 40. A ledger node of 32 GiB gets there well
   before a billion entries. The rest of the curve is gentle, and this is a cliff.
2. **Folding.** 334 MB/s for ever is all that a small cloud disk gives, and the log syncs on the same one. A cycle six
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
