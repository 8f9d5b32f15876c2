# Packing a million changes a second

## The problem

[At full size](where-the-time-goes-76499c28.md), packing fell behind between 400,000 and 700,000 changes a second. A small block is due every 32 s, and took 24 s and then 100.
Its thread used under 0.2 cores, and a bucket's connection carried 11 to 35 MB/s. So it mostly waited, with two parts in hand, though its CPU would have been the next limit.

## The limit

A million changes a second make a small block of 32 parts every 32 s, and a medium one of 1,024 every 17 minutes. These bytes are by arithmetic, for entries drawn evenly from 300 million.

| For each change | Bytes read | Written | Read back | SHA-256 blocks |
|---|--:|--:|--:|--:|
| Small block | 50 | 42 | 42 | 2.6: its source's digest, its path, and the check's digest |
| Medium block | 42 | 17 | 17 | 1.8 |
| Large block | 17 | 8 | 8 | 1.1 |
| Snapshots | 17 | 1 | Under 1 | Under 1 |

That is about 190 MB/s in and 70 out, and those machines' links carried 160. **So the link is the limit of one machine, well before its cores.**
At 19 ns a block, 10 to sort and about 20 to move the bytes, a change needs about 80 ns in a small block and 60 in a medium one.

## Less to do for each change

Packing decoded every source into records of 64 bytes, hashed each tag up to three times, sorted a million records, and did most of that again for the check. But every source is in order already.

- `merging.rs` walks all sources side by side, about 4,000 entries at a time, so the sort stays in a core's cache. It hashes each tag once, and copies amounts as they lie.
- The check takes the block as it lies, hashes no path, and feeds many batches' digests at once.
- An amount loses its zeros by a multiplication, where it took up to four divisions of 128 bits.

`cargo run --release -p rootbook-archive --example pack_rate -- ARGUMENTS` ran three times on each build in turn, on an AMD EPYC with SHA-NI. The rows ran beside each other, on cores of their own.
Every object had the same bytes.

| Arguments and cores | Figure | Before | After |
|---|---|---|---|
| `1 2048` on one | ns a change, small | 597; 504; 645 | 195; 217; 258 |
| | Medium | 534; 433; 435 | 138; 161; 219 |

One core leaves the threads out, so that is this change by itself: 2.7 times less, and still 2.7 times the limit. Of what is left, about 40% is SHA-256, 25% the merge, and 25% coding amounts.

## Parts side by side

Each part is now a task of its own, polled on a pool of half the cores. A job has as many in hand as its third of the keeper's memory holds, and at most 16. A ledger node gives its keeper a tenth of its memory.
`keeper_memory_bytes` shows what is set aside, by each part's expected size.

A job is behind once half of the next one's batches have come. Its parts then run at niceness 5, where other background work has 10 and a root 0. Its [requests](pacing.md) stay gentle, since the anchor may share the store.

| Arguments and cores | Millions a second, small blocks: before | After, with 768 MiB |
|---|---|---|
| `64 128` on eight | 1.85; 1.97; 1.73 | 11.9; 10.4; 8.6 |
| `64 64 3 35` on four: 3 ms a request, and 35 MB/s a connection | 0.56 in each | 0.97; 0.96; 0.96 |
| `64 64 30 20` on four | 0.34; 0.33; 0.33 | 0.53; 0.50; 0.50 |

With the store in memory, threads by themselves doubled the rate, as that memory holds only two parts. The slow stores' rows give the old build the limit that it had at full size.

## Not chosen

| Option | Why not |
|---|---|
| Skip the reading back, or check the bytes before they are sent | It would save a third of the traffic, but a block must be read back before its sources may go. |
| Pack small blocks from the node's own cache | It would save a fifth of the traffic, on ledger nodes only. Packing is also what first notices a damaged batch in the store, while a cache can still mend it. |
| Hand only the merge to other threads | The digests of sources, and all of a snapshot's work, would have stayed on one thread. |
| A larger span, or another format | Nothing needed it, and old stores keep their bytes. |
