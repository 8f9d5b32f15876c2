# An auditor's own history

An open auditor held the whole tree, but with the exchange's servers down it could not state even the newest totals.
Its segments are up to 700 batches old, and the rest was in memory only. A regulator needs answers most when the exchange is gone.

## The newest totals

| Option | Cost at 50,000 changes every 500 ms | |
|---|---|---|
| Keep the deltas since the oldest segment, as a backup does | 5 MB/s more writes and 1.75 GB. The auditor reads short slices, which an archive cannot take, so also a second stream. | no |
| Ask the running auditor | It has no port, and may be stopped. | no |
| Save each slice's totals and blinder | One small file a second: 38 KB with three assets. | chosen |

The file is the opening that the exchange's statements already use, so it is checked against the signed header and the disk is not believed.
It is written behind the cosignature, not before it. After a crash it can be a second behind, and the command says so.

## History

With `history_days`, the auditor runs a relay's archive and cosignature store and a proof server's daily pins, in its own data folder.

- **A second stream.** Feeding the archive from the replay would save 50 bytes a change, but the replay would lose its short slices and wait for the archive's disk.
  A batch is appended only once the auditor has accepted it.
- **Its own orders.** A proof server copies every pin that others promised, and ends none while one of them is silent. Neither suits a regulator, whose disk must not be the exchange's to fill.
- **Gaps.** Each run of deltas starts with a pin, ordered before the first delta is written. `pins` lists the runs. `--at` and `--id` past the last kept header are refused, since a later batch may exist.
- **Reading.** `--offline` serves the folder to itself over pipes in memory. A second kind of source inside `Past` would have needed its own checks of signatures, links and digests.
  It is a flag and not a fallback, so that an old answer never passes for the ledger's newest.

Measured once, in a debug build on a busy machine: 2 million entries, 70 batches of 50,000 rows, one `kill -9` of the auditor, then every node stopped.

| | |
|---|---|
| Newest totals | 0.03 s |
| A statement of totals, by `--id` | 1.2 s |
| `rebuild` to CSV | 1.8 s |
| One receipt | 0.2 s |
| Archive, pin, tree | 166, 99 and 96 MiB |

Not measured: any larger size, and what the second stream does to that auditor's time to cosign. No test waits out `history_days`: expiry is the archive's and the pins' own, with their own tests.

## What the test of a gap found

It removes one delta from the only feed server, and both faults were older than this work.

- The server failed a stream at the gap, which dropped the connection with the batch before still unsent. The auditor asked for that batch again and again, and never learnt that the next was gone. The stream now ends cleanly.
- A rebuild with a pin less than 1,000 batches back asked for no snapshot piece, so a gap after that pin made the newest batch "gone". It now looks again.

## One account at any time

`prove --at` reads one slice of the nearest base and that slice of every delta since, and nothing else that grows with the ledger. At 2 million entries and 50 batches from the base it took 0.14 s.
The second part grows with the time since midnight: at full load a whole day is 172,800 deltas, and 6.7 GB for one slice.

Measured twice each, in a debug build over loopback, on 32 cores at a load of about 120, with 400,000 entries:

| Each delta | Batches from the base | Time | For each batch | A day, extrapolated |
|---|---|---|---|---|
| 4 slices of 780 rows | 10; 1,446 | 0.21 to 0.27 s; 0.74 to 0.92 s | 0.37 to 0.45 ms | 64 to 77 s |
| 64 slices of one row | 10; 1,859 | 0.12 to 0.15 s; 0.43 to 0.45 s | 0.16 ms | 28 s |

The second row is what a batch costs whatever it holds: a signature, the table of every slice, and a hop to a worker. The first includes part of that.
So a receipt from late in a day at full load would have missed the minute, more so from a cold disk or with a large slice's changes to sort. The floor is 6.7 GB
to move, 135 million tags to hash and 172,800 signatures. Pinning more often (`pins.every_ms`) shortens it in proportion, at one pin's disk each.

### At 300 million entries, and a cheaper replay

The replay hashed every change to its path and sorted them all, though a day changes each entry about 29 times. It now keeps the newest change of each tag in a hash map,
hashes and sorts only those, and reads a long run of deltas as four spans side by side. All of these are release builds on a Zen 5, over loopback, with 50,000 rows a batch.

| What | Before | The map alone | The map and four streams |
|---|---|---|---|
| 300 million entries, 10 batches from the base | 3.9, 3.5, 3.7 s | | 3.8, 3.2, 3.8 s |
| The same, 2,000 batches from it | 5.2, 4.7, 4.1 s | | 4.9, 5.0, 4.8 s |
| The same, for eight assets, once | 10.6 s | | 10.9 s |
| 10 million entries, 1,800 batches, at a load of 100 | 1.30, 1.16 s | 0.73, 0.82 s | 0.75, 0.66 s |
| Only the netting of a made-up day: 172,800 times 780 of 4.7 million tags | 71, 73, 79 s, in 1.3 GB | 34, 38, 45 s, in 0.9 GB | |

The first three rows took turns on an idle machine, with the data in memory, one ledger node, one proof server and no auditor. Both builds gave the same receipts.
The last row is a copy of the two loops, six runs at once beside a build.

**The map gains only once entries repeat.** After 2,000 batches at full size few have, and it is no faster, or a little slower. A profile there is mostly the base: a third is hashing its
4.7 million records, and a fifth is page faults. **The streams have not been shown to gain anything** at these distances. They are there for the day's 172,800 signatures and tables, which took 28 s on one stream by the table above.

A whole day was not run: it is 430 GB of deltas. By the last row, one asset should take 40 to 50 s from a warm archive, and several assets in different slices over a minute. The map
spends about 250 ns on a change, which is its cache misses, so prefetching is the next thing to try.

Two earlier tries at full size measured nothing. The disk was too small, so first the pin was refused and then the archive was pruned.
