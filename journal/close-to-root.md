# Winning back the streamed root

The safety fixes and the anchor took a streamed root on one machine from 8 ms to between 11 and 14.

## How it was measured

The rig of `bench/cluster/store.sh`: 32 AMD EPYC cores without AVX-512, three ledger nodes of 6 cores, 20 million entries, 50,000 skewed rows every 500 ms, and a folder for a store.
Each change had a switch that could be turned between two batches, so the variants took turns in one cluster. Marks in the client were set beside the leader's stages.
That build also had [the anchor beside the seal](anchor-beside-the-seal.md), which was not kept. No answer was wrong.

There were three runs, with 12 batches of each variant in each. In the third the cores waited 112 s for their host, against 0.3. Times are in ms.

| Turned off | Two quiet runs: p50 / p90 / worst | All three | Where it shows, at the median |
|---|---|---|---|
| Nothing (twice as many batches) | 6.3 / 8.0 / 16.2 | 6.4 / 15.4 / 23.5 | |
| **The anchor beside the seal. This is the product.** | **7.1 / 8.3 / 16.3** | **7.6 / 16.3 / 22.5** | The anchor: 1.24, against 0.44 |
| `seen` in place | 8.0 / 9.2 / 19.6 | 8.0 / 17.5 / 21.6 | `seen`: 1.84, against 0.62 |
| Drafts before the close | 8.0 / 9.6 / 13.0 | 8.5 / 14.8 / 37.4 | The close: 3.92, against 2.41 |
| Holding the cache's and the store's writes | 6.3 / 7.4 / 16.4 | 6.6 / 16.4 / 23.6 | Nowhere |
| Rows that share a sync | 6.4 / 7.9 / 13.2 | 6.6 / 13.2 / 20.9 | Nowhere |
| All five | 9.6 / 12.8 / 16.2 | 10.5 / 27.8 / 33.4 | |

`2124f31e`, which has no anchor, ran in turn for 30 batches: 7.3 / 20, 10.0 / 38 and 14.8 / 289, as p50 / worst.

The finished build, `4e201b52`, then ran in turn with `2124f31e` on a quiet machine. It has other work too. Each run was 30 streamed batches and 10 whole, as p50 / worst.

| | `2124f31e` | `4e201b52` |
|---|---|---|
| Streamed | 7.9 / 18; 13.2 / 50; 11.1 / 63 | 7.1 / 49; 7.0 / 31; 6.9 / 40 |
| Whole | 38.5 / 65; 28.9 / 58; 33.9 / 55 | 33.6 / 47; 29.8 / 38; 33.5 / 45 |

Here the tail was elsewhere: each run's slowest root spent 20 to 45 ms in the seal and the anchor, which both sync. What held them up is not known. The log's next file of 32 MiB is a suspect.

## Where the time goes

A sync in place took 0.12 ms on that disk, and one that appends 0.2. The floors are estimates from those, with 0.15 for a round trip on loopback.

| Step | Median | Floor |
|---|---|---|
| The last rows are packed, and the close reaches the leader | 0.41 | 0.1 |
| It is logged, and the step under way ends | 0.42 | 0 |
| Last rows, digests and header | 2.82 | 1.0: 125,000 blocks of digests and the last rows, on 6 cores |
| A majority agrees, and the seal commits | 1.02 | 0.4 |
| The folder's anchor | 1.24 | 0.3 |
| Signed and answered | 0.30 | 0.1 |
| `seen` | 0.67 | 0.1 |
| **In all** | **7.1** | **2.0** |

So the target of 5 / 12 is missed. Syncs are under 0.6 ms of it. What each step has above its floor is probably threads waking one another, which was not traced.
In the quiet runs, each of the four roots over 10 ms with nothing turned off had spent 7 to 11 in the close's hashing, and none over 2.5 on a disk. Three were in the first run on a new machine,
which suggests fresh pages. That was not traced either.

## The changes

**`seen` in place.** While the ledger works on a close, the client syncs the folder and a copy of `seen`. The answer then takes one write and one sync. The file has two sectors, so a power cut
can tear it. If one sector still equals the copy's, no later write was synced, and the copy is exactly what a rename would have left. Any other damage is still an error.
A format that fits one sector would need no copy, but released clients could not read it.
`restore` had told a `seen` that was copied over by the time when the file was made, which no longer moves. It now also looks at when the file was last changed.

**Drafts.** Each slice keeps its two deltas and its rows encoded and in order, and merges later rows in every hundred or so. The close merges the last few.
That needs no warning of the close, and no change to the protocol.

**Held writes.** A large batch goes to the cache after 15 ms, and any batch to the store after 40. Checkpoints follow a command, which had no switch.
At first every batch was held. A test then lost the only signature of a change of key, and a repair paid the wait for every file.

**Rows share a sync** for up to 20 ms or 128 KiB, and the close starts it at once. [An earlier try](failover.md#the-log) timed the close's commit, which nothing waits for.
Neither this nor the held writes gained anything on so quick a disk. They stay for slower ones, where the earlier try did gain.

## Tried, or left

- Steps at 2 rows a slice, in place of 16, left the close at 2.38 ms against 2.41. So a client's warning of its close would gain nothing more.
- The folder's anchor keeps both its syncs. Without the index's, damage after a power cut could pass for a free slot.
- A whole batch's encoding and upload were not changed.
- A new leader's first write to a bucket took two round trips, since it lacked the last object's mark. Nodes now tell each other that, and a test on a paused clock holds it to one.
