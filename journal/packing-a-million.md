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

## Large writes

A keeper's writes have a window. Held against a small write's time, every part would seem late, so those of 2 MiB or more are held against each other.
On a paused clock, 32 parts of 42 MB at 20 MB/s a connection take 14.7 s, up to eight at once. Two at once would take 34. Where all share a line of 40 MB/s, at most three go.

## Keeper nodes

The link is one machine's limit, so the work must be able to leave the ledger nodes. The ledger node whose turn it is still decides what is due, writes the manifest and proposes the edition.
It deals the heavy part out in *shares*, each some whole slices and parts, to be made and read back. Each node takes one at a time, and there are about two for each, so a quick node takes more.

| What happens | Then |
|---|---|
| A node refuses, fails, or is silent for 5 s | Its share goes to another. A silent one is left out for 20 s. |
| It is only slow | An idle node repeats its share after twice the longest so far. With one keeper node, nothing does. |
| All fail, or their answers do not add up | The ledger node does the job, and skips the parts that are there. |
| It has another store, or an old copy | It finds that the newest stored batch is missing, and refuses. |

The first ledger node's scrub is dealt out too, and each keeper node scrubs at its own rate. The other ledger nodes go on scrubbing slowly by themselves, which checks on the keeper nodes.
A keeper node's word that it has read a share back is believed, as a ledger node's is. It could as well delete the store. Of the members' routes it may call only those for status and the control record.

**At 600,000 changes a second, two keeper nodes ended 407 s behind** after ten minutes. Each used under half a core and read 45 to 50 MB/s from an idle MinIO, which is about what two connections carry.
Their links carried 150 in bursts, and they were never idle. So I take the [gentle](pacing.md) window for the cause, though its size was not recorded: it shrinks to two where most reads take over 60 ms and a few take very little.
It is there for the anchor's sake, so with the anchor in etcd a keeper node now reads briskly, which allows about twice that. On a simulated store with answers of 1 to 301 ms, tiny layers took 116 s for 167, and with 5 to 105 ms, 43 for 48.

## Why keepers seemed to fall behind

[The next flood](where-the-time-goes-9cda93d5.md#c-floods) ended "550 s behind", with keepers on a seventh of a core. Two things were wrong.

**The figure does not say which chore it was of.** `machine show` kept only the last line of `keeper_behind_seconds`, and a process writes its chores in an order of its own. The gauge also counts the time that a block is in the making.
By the loads' lengths, batch 2,048 was stored 550 to 600 s before that reading. So it was most likely the first medium block, which has 1,024 s. Nothing shows whether it would have ended in time.
`show` now gives each chore, with `keeper_parts_total` and `keeper_read_window`.

**The store's servers do more work than the keeper.** A MinIO with erasure codes gathers whole stripes of 1 MiB from its peers, however little is asked, and each keeper reads through one server.
A part of a medium block took 96 reads: a manifest, some hundred bytes of index and 1.3 MB from each of 32 small blocks. A part of a small one took 64, of 780 KB.
Up to eight neighbouring parts, which is half of those in hand, now read their sources together. If that finds damage, each reads its own as before.

These are `pack_rate ARGUMENTS 3 35 BUCKET`, on a MinIO of eight servers that share four cores, with a keeper node on two more. The *front* is the server that the keeper asks. Each row packs 32 million changes, and the objects had the same bytes.

| Block | Build | Reads | The front's CPU, s | All eight's | GB moved | Millions a second |
|---|---|--:|--:|--:|--:|--:|
| Small, `64 64` | Before | 2,325 | 26.0 | 46.1 | 11.0 | 0.82 |
| | Read together | 533 | 17.7 | 27.4 | 9.3 | 0.84 |
| | And a window of at least 16 | 533 | 15.6 | 25.4 | 9.3 | 0.72 |
| Medium, `2 2048` | Before | 3,281 | 15.6 | 26.0 | 5.5 | 1.06; 0.75 |
| | Read together | 593 | 8.5 | 13.8 | 3.9 | 0.70 |
| | And a window of at least 16 | 593 | 7.9 | 12.8 | 3.8 | 0.71 |

A medium block's CPU and bytes count from its first written part, so they leave out up to half of its reads. 9.3 GB is the floor for a small block, whose 4.3 GB each cross twice or more.
**No gain in rate is shown.** Other work kept the load at 150 to 550 on these 32 cores, and two slices are read back over two connections. The window did not collapse here: it averaged 13 to 18 reads under way before the change.
It does on a simulated store with answers of 1 to 301 ms, where a brisk one ended at 9. So with the anchor in etcd, only failures now bring it under 16. Tiny layers there took 110.5 s for 111.1.

**Where requests cost the store nothing, it is 6 to 15% slower.** A ledger node with the store in memory, `64 64 3 35`, packed 1.29, 2.01 and 1.79 million a second, beside the old build's 1.52, 2.14 and 2.05. With `30 20` they made 1.17 and 1.19. Probably one thread now checks four parts' sources.

**What stands in the way of a million a second is the front servers.** By these figures they need about a core between them before any tunnel, and send about 250 MB/s. Two servers of 2 cores have little to spare, so use four keepers, each with a server of its own.

## Shorter spans

`ROOTBOOK_SPANS` gives a whole process other spans. A store that was made so says it in each edition, under a version that earlier releases refuse, and a process with other spans refuses it too. A usual store's bytes are as they were.
The simulator's `--spans` has spans of 8, 16, 32 and 64 batches, and parts of 16 versions. Twelve seeds ran, with keeper nodes. Three passed, and nine failed only two checks that do not allow for these runs:
that a keeper node is at the newest batch, and that a harmed small block is mended, which by reading had been merged and swept. A keeper node must now name no batch, and such a block must be wholly gone. With those checks, ten seeds of ten passed.

## How far behind

`keeper_behind_seconds` counted how long a chore had had work without a break. At a million changes a second it so rose for ever, while packing kept the pace.
For blocks it now counts from when the oldest missing one's last batch was stored, by the node's own clock. Headers' times would outlast a restart, but a backfill's are years old.

## Uploads

A batch of 25 MB took 0.7 to 2.2 s to upload, and `stored` trailed by up to 10 s. Reading the code gave four causes, whose gains were not told apart.

- Only 128 MiB of batches, which is five, could be in hand. It is now a 64th of the node's memory if that is more.
- An upload of over a second, and over twice the quickest, passed for a crowded line. Its size now counts.
- The next nodes' turns came after 250 and 500 ms, so they sent it again. Those now wait for its size too.
- The bucket's client hashed each object on a thread that serves sockets.

## Not chosen

| Option | Why not |
|---|---|
| Skip the reading back, or check the bytes before they are sent | It would save a third of the traffic, but a block must be read back before its sources may go. |
| Pack small blocks from the node's own cache | It would save a fifth of the traffic, on ledger nodes only. Packing is also what first notices a damaged batch in the store, while a cache can still mend it. |
| Hand only the merge to other threads | The digests of sources, and all of a snapshot's work, would have stayed on one thread. |
| Keeper nodes that decide for themselves, and meet in the store | Each would need a trusted chain of headers, and new objects to say which slices were read back. Pins' promises are on the ledger nodes. |
| Ledger nodes that share the work among themselves | It would load the majority that a root waits for. One busy node is outvoted. |
| Spans as a field of each run | Backups, restores, upgrades and auditors' histories each make runs of their own, and one with the wrong spans would read a short block as a whole one. |
| A larger span, or another format | Nothing needed it, and old stores keep their bytes. |

## Next steps

1. Run a cluster at a million changes a second for 40 minutes with keeper nodes. [Without them](where-the-time-goes-57a9a0c1.md#c-a-million-changes-a-second) packing ran 100 s behind. Large blocks and snapshots were not timed.
2. With the anchor in the store's bucket, packing stays gentle, and so may fall behind in a flood. Run `pack_rate` on the slow stores again. The figures above had memory for two parts and no window for large writes, and are under a million a second.
3. Count a snapshot's reads under way, which can add 256 MiB to a job's memory.
4. Have the simulator add and remove keeper nodes.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Keeper nodes

A keeper has no data of its own and no secret, but needs the store's writing keys, so guard its machine as you do the store. Upgrade every server before you add one. While none answers, the ledger nodes do the work again. Unless the anchor is in etcd, a keeper reads gently to spare it, and can fall behind a heavy load. `keeper_behind_seconds` says how long the oldest missing block has been due.
