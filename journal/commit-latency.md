# From close to published root

The first part is about open batches on separate machines. [The second](#before-open-batches) is how 0.3.0 got its time.

## Open batches, as first built

At `6ee2e51`: 300M entries, 20,000 proofs a second, two auditors, and 8-core virtual machines as they came, about 2.2 ms apart. Each row is 50 batches.
The stages are the leader's medians in ms, from when it had the close (streamed) or the first byte (whole). The floor moved 600 kB in the same minute.

| Form | Leader | Root, p50 / worst | Floor, p50 | Received | Started | Tagged | Computed | Agreed | Published |
|---|---|---|---|---|---|---|---|---|---|
| Streamed | 1 | 13.9 / 34 | 4.7 | 0 | 0.5 | 0.9 | 4.1 | 5.5 | 8.6 |
| | 2 | 16.0 / 32 | 6.5 | 0 | 0.4 | 0.6 | 4.3 | 6.2 | 10.5 |
| | 3 | 12.1 / 27 | 4.4 | 0 | 0.4 | 0.7 | 3.4 | 5.5 | 8.5 |
| Whole | 1 | 45.8 / 68 | 9.5 | 8.9 | 11.7 | 13.0 | 33.1 | 35.7 | 39.0 |
| | 2 | 53.2 / 90 | 22.7 | 17.2 | 20.3 | 21.7 | 42.2 | 41.0 | 46.0 |
| | 3 | 42.7 / 84 | 9.3 | 7.7 | 9.8 | 10.6 | 28.4 | 33.9 | 38.0 |

# Before open batches

The baseline took about 58 ms at the median, against a target of 50 ms at the 99th percentile. Its stages said
that the tree was most of it. But the engine alone did a batch in half that time when batches came back to back,
so part of the "tree" was something else.

## How it was measured

`bench/cluster/pinned.sh` gives each ledger node 8 cores of its own, as the targets assume, on one quiet machine
(32 virtual Zen 3 cores, no AVX-512, Linux 6.18, one disk). The runs are small and short, to compare many variants
in one sitting: 2 million entries, 5 seconds, so 10 batches of 50,000 rows, with 20,000 proofs a second. They
rank the variants. They do not establish a 99th percentile. All three runs of each are given, in milliseconds.

| Variant | Median | Worst |
|---|---|---|
| `baseline` | 59.7, 51.6, 55.4 | 168.7, 59.6, 60.2 |
| Control: the store as tuned since, and publishing beside hashing | 38.4, 39.6, 37.7 | 41.9, 41.6, 44.3 |
| A: that, with bodies sent ahead, netting inside the slice's job, and [short turns](tails.md) | 40.4, 38.4, 39.7 | 47.3, 43.5, 41.5 |
| A, waking all compute threads at once to share a queue | 37.0, 38.7, 37.8 | 45.5, 45.2, 47.3 |
| A, with idle-class loops that keep every core awake | 37.5, 35.5, 36.0 | 43.0, 41.0, 41.1 |
| A, with an allocator that never returns memory | 36.5, 35.9, 36.1 | 40.6, 39.8, 42.3 |
| **A, with each compute thread kept to one core** | **28.2, 29.5, 31.9** | **34.4, 34.3, 35.7** |

## The largest gap was the scheduler

I expected page faults, or slow wake-ups of halted virtual cores. Each turned out to be worth 2 or 3 ms, and
pinning 9. The likely cause is that eight threads woken together after half a second of rest are not spread over
eight cores, and a batch is over before the balancer has put that right. That is inferred from the table, not traced.
A benchmark that runs batches back to back cannot see it.

Threads are pinned only when there is one for each core that the process may use. Nodes that share a machine
cannot know which cores their neighbours chose, so plain `rootbook bench cluster` does not get this gain.

The allocator returns free memory after a second, and later batches fault it in again: 65,000 faults on a
ledger node over 40 batches, against 35,000. Keeping it would also keep the peak of a restore for ever, which a
node under a memory cap cannot afford. So ledger nodes and proof servers keep it for five minutes.

## Each stage beside its floor

The leader's medians, in the middle run of each. The floors are estimates.

| Stage | `baseline` | Now | Floor | What is left |
|---|---|---|---|---|
| Received and logged | 2.1 | 3.9 | 1, to decrypt and copy 1.2 MB | It now includes sending both followers their copies. |
| Tagged | 3.3 | 3.9 | 0.9: 5.4 SHA-256 blocks a row at 28 ns, on 8 cores | It could run during the upload. |
| Netted, tree updated | 38.3 | 18.1 | [The store's](rehashing.md) | Most of the time, still. |
| A majority agrees | 6.3 | 0.2 | Half a round trip | |
| Seal committed | 1.5 | 1.1 | A round trip and a sync | |
| Ticket, signing and answer | 3.9 | 2.3 | One and a half round trips | |

## One hop, not two

A root needs a follower's verdict, so the request crossed two links in turn. On small cloud machines each takes 6 ms.

| Option | |
|---|---|
| The client sends to every node | Triples the upload, on the link that is likeliest to be slow. |
| Log a request as many entries | Half a request can be committed, and every rule about fences and terms must allow for it. |
| Fewer bytes: a table of assets, and decimal exponents | About 18 bytes a row in place of 25, by estimate. A quarter of each hop, for a harder format. |
| **Send the body ahead, on the replication stream** | Removes nearly all of the second hop, and Raft cannot tell. |

The leader passes on what it has received. When the entry comes, it compares the body with what that very
connection has carried, and leaves those bytes out. So there is no cache to miss and no name to get wrong.

With every socket paced to 200 MB/s, and threads not pinned, the medians were 44.3, 45.4 and 44.7 ms without it,
and 42.9, 43.5 and 42.3 with it. The leader's wait for a follower fell from 6 or 7 ms to between 1 and 3. I had
expected the total to fall by as much, but hashing took 2 ms longer, for a reason that I did not find. On loopback there is no hop
to save, and it may cost 1 ms. It stays on, since real clusters have links. A large `consensus.ahead_bytes` turns it off.

## Netting inside the slice's job

Netting was a parallel pass of its own, which wrote 6 MB of updates for other cores to read. Now the thread that
updates a slice nets it first. A repeated balance became one more refusal from the resolver, and new assets are
found beforehand, in a pass that runs only if tagging saw one. Elapsed time showed no gain above the noise of
unpinned threads. In profiles taken side by side, gathering, sorting and netting fell from 17.5, 16.7 and 18.3 ms of
processor time a batch to 16.6, 16.1 and 16.0. That is far less than I had hoped: it stays because it is also one pass fewer.

## A million changes a second

| 5 seconds, threads not pinned | Published, median | Published, p99 | Cosigned, p99 |
|---|---|---|---|
| 50,000 rows every 50 ms, `baseline` | 52, 42, 44 | 183, 49, 53 | 2,369, 2,256, 2,490 |
| The same, variant A | 31, 33, 33 | 49, 39, 42 | 299, 188, 184 |
| 500,000 rows every 500 ms, variant A | 206, 208, 195 | 221, 233, 222 | 505, 627, 530 |

Most of that gain is the store's. Five seconds reach neither pruning nor steady folding.

In a backlog, a sealed root used to wait until the next batch had been hashed, because the compute job owns the
replica. But signing and feeding need only the slice table. So the node now reads its log and publishes while the
job runs, and tells the replica afterwards. A test with hashing that takes simulated time holds it to that.

## The tail, batch by batch

With 20 million entries and 8 cores a node, the first 55 s had a median of 35.9 ms and a p99 of 66. Each batch's stages
showed two causes.

- **Uploads that took 9, 18 or 27 ms,** nearly all in the first twenty batches. I suspected TCP. But zeroing pages was 28% of a
  ledger node's profile, and the steps fit one fresh huge page each, which this virtual machine's host must supply
  too. With freed memory kept, it was 1% once the window had filled. The first minute still has them.
- **One stage 4 to 6 ms longer,** in about one batch of ten. That is a tick of the scheduler, which I put down to folding and scrubbing. Their
  steps now start just after a batch. The same run then gave 33.2 and 61, and the next 30 s gave 33.0 and 45. Other changes
  landed between the two, so the gain is not isolated.

Tagging during the upload [came later](upload-overlap.md). The tree's 23 ms is what is left.
