# Past proofs on the public port

## The problem

A user could check only the latest 100 batches and the pinned ones. Each pin was a copy of every entry on every proof server, and one dead
server kept the others from ending pins or answering 410. The store can prove any batch. But such a proof rebuilds a cell of some 70,000 entries, and anybody may ask.

## Options

Only the last was built and timed.

| Option | Verdict |
|---|---|
| Keep pins for held batches | Keeps a second way to store and repair the past. |
| Prove only held batches from the store | Needs the same ration, and users still cannot check last Tuesday. |
| One turn for a whole request | Four requests of 1,000 tags hold every turn for half a minute. |
| One turn for each cell | Chosen. A long request goes to the back of the queue after each cell, and holds only its walks meanwhile. |

Four steps run at once, on threads of low priority that compaction does not share. 256 may wait, and more get 503. A request may touch 256 cells, or any number
of a held batch, since clients of 0.3.0 ask a pin about 1,000 tags.

A pin was taken up only once the hashes led to it from an accepted header. Seven years are 440 million headers, so the server now checks that the store has one of
its accepted headers, and the old header's signature. That is weaker against somebody with both the ledger's key and the right to write to the store. Users still check cosignatures.

## Numbers

1.2 million entries in 16 slices, so a cell has 75,000, as at 300 million entries. The store is a folder and the batches have one row each, so this is hashing and not reading.
A test build (`opt-level = 1`) with two history threads, on 32 cores with a load average of 60. The client is Python, with one tag a request. The flood is 32 connections, and ran three times.

| Request | p50, ms | p99, ms |
|---|---|---|
| Past, cell not cached | 33 | 56 |
| Past, cell cached | 2.3 | 5.1 |
| Recent, alone | 0.96, 0.70, 0.63 | 2.3, 4.0, 3.6 |
| Recent, during a flood of past ones | 0.69, 0.69, 0.85 | 3.3, 4.5, 5.2 |
| The flood, at 79, 74 and 64 a second | 399, 433, 483 | 545, 547, 652 |

The server's peak memory rose from 358 to 491 MB. A large ledger has 4,096 cells and the cache holds six, so a crowd on one held batch gets about 35 proofs a second for each thread.
That is the price of having no pins.

## What failed

A failed request for a stored piece at first had its feed server tried last, like any failure. With the store away that turned the order of sources in step with the
retries, and an auditor asked the same useless server for ever.
