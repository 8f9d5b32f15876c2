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

## Where the time goes

Marks were patched into the client, and set beside the leader's stages. These are medians in ms, of 40 batches at 300M entries under leader 1.
A trip is 1.15 ms, and a sync 0.75.

| Streamed | Takes | Floor | |
|---|---|---|---|
| The last rows are packed, and the close is sent | 0.2 | 0.1 | |
| To the leader, and into its log | 1.4 | 1.15 | |
| The close waits for the step before | 0.1 | 0 | It was 1.06 until a close could [stop a step](steps.md#a-close-that-finds-a-step-under-way). |
| Last rows tagged, last steps, header | 3.4 | 0.7 | 28 ms of processor: 9 in the tree, 7 to walk and encode cold rows, 5 in three digests of each slice. |
| A follower's result is heard | 3.7 | 2.3 | Its sync is hidden behind its hashing. In other runs this took 1.4 to 2.1, since a quicker follower makes up for the trips. |
| The seal is committed, and the header signed | 4.0 | 3.05 | Two trips and a sync. It queued behind the next batch's rows. |
| To the exchange | 1.1 | 1.15 | |
| `seen` | 1.2 | 0.75 | The rename freed a block. |
| **In all** | **15.1** | **9.2** | The probe's floor of 4.7 has four trips and one sync, and no hashing or `seen`. |

So the six trips and two syncs alone are 8.4 ms, and 1.2 times the probe's floor is out of this protocol's reach on any machines.

| From the close, or the start of `submit` | Whole, numbers, 300M | CSV, long names, 20M |
|---|---|---|
| The process is running | | 5.6 |
| Rows are encoded; or the first MiB is read, and the keys | 2.0 | 12.9 |
| The first row leaves | 2.2 | 24.9: TCP, TLS, and two round trips for the ticket |
| All are parsed and packed | 5.7 | 28.8 |
| The close is in the leader's log, and the client has heard so | 15.9 | 56.3, for 2 MB |
| The answer | 45.6 | 81.2 |
| `seen` is durable, and the process has ended | 47.3 | 85.7 |

I had expected parsing and packing to be in the way. They are over before the link needs them. I had also suspected that steps left cores idle during
the upload, but a trace of each step showed the tree at work from the second millisecond on. A whole batch is 225 ms of processor on these machines, or 28 ms on 8 cores, nearly all
in the engine. That and the trips are the time, so only a faster engine can shorten it.

## What each change gains by itself

These machines drift by 3 ms within a minute, and leaders differ by as much. So variants were clusters of 20M entries on the same machines, under the same leader, and took turns
for 4 s each: 16 batches of 25,000 rows, streamed every 250 ms. The medians of each turn, in ms:

| Variant | Turns | Median | Leader's close to publication | Kept |
|---|---|---|---|---|
| Control | 13.0 14.3 11.3 12.2 11.5 14.6 12.7 11.3 9.8 12.5 | 12.3 | 8.4 | |
| Two network threads, and not eight | 13.7 13.0 10.4 11.8 11.5 13.3 12.9 10.9 9.9 11.4 | 11.6 | 8.3 | No: the leader gains nothing that shows |
| **The next batch's first rows wait for the seal** | 14.6 11.9 11.5 11.6 11.5 10.9 10.6 10.0 10.0 10.9 | 11.2 | 7.7 | Yes, as `backlog_rows` |
| Control, later | 12.0 10.3 11.4 11.7 11.5 11.4 10.1 12.4 | 11.5 | 8.0 | |
| Rows wait for the seal, again | 11.6 11.1 9.7 11.8 11.2 11.2 10.7 11.6 | 11.2 | 7.5 | |
| A step wakes a thread for every 192 rows, and not 1,024 | 12.6 11.1 10.6 12.5 12.5 11.1 10.1 11.5 | 11.3 | 7.8 | No |
| At `290fa94`, with the seal | 15.7 12.5 13.2 13.2 12.6 13.6 13.0 11.5 12.0 | 13.0 | 9.1 | |
| At `290fa94`, [in four trips](open-batches.md#four-trips-or-six) | 12.7 11.4 11.8 10.9 12.7 11.3 9.4 10.0 11.0 | 11.3 | 7.7 | No, though it won 8 turns of 9, by 1.8 on average |

The lead moved during the first turn of the first control. One network thread, `step_rows = 1024` and CUBIC in place of BBR each ran twice, and none stood out from the drift.

`submit` took turns likewise, with 8 files of 50,000 long names in each:

| Variant | Turns | Median | Median of the turns' worst |
|---|---|---|---|
| Control | 103 92 89 90 83 88 93 84 | 89 | 144 |
| **Four threads to pack, and not two** | 97 90 88 92 78 80 77 81 | 84 | 133 |
| **No huge pages** | 89 86 88 94 82 81 75 75 | 84 | 96 |

The last was set from outside, before the process began. The command now sets it itself, once its arguments are parsed.

**`seen`** was timed by a script of its file operations: 0.07 ms to write, 0.74 to sync and 0.46 to rename. With the old file held open, the rename takes 0.07, and closing that file
later takes the rest. Writing with `O_DIRECT` took no less.

**Not built.** `submit` could connect while it reads its first block, and could send rows on a guess of the leader. By the trace, those would save about 3 and 5 ms of 85, and
the second needs one more file in the exchange's folder.

## The last runs, and what they leave open

[The manual](runs/cluster.md#close-to-published-root) has them. On the first table's machines, streamed medians went from 13.9, 16.0 and 12.1 to 13.3, 14.4 and 13.2, and whole ones from 46, 53 and 43
to 42, 51 and 42. The engine changed in between too, and the drift is as large, so only the turns above say what a change gained.

- **Against 0.3.0, whole batches gained least**: 70 to 88% of its time. Those runs began at genesis on other machines, where today's took 52 to 59. A first run of today's, beside one in which 0.3.0 refused a setting, gave 56.
- **The floor for a CSV of long names is 41 to 47 ms** on those machines, of the 74 to 80 that the target allows. Starting, connecting and ending take about 29 more, before any hashing.
- **The probe's streamed p99 is not to be trusted.** It was mostly 40 to 140 ms beside a resting ledger whose own was 15 to 25. Four short runs had 8 to 11. The nodes' background writes are my guess.
- **Failover held on separate machines.** A pause or cut cost about 195 ms at 300M entries, and 145 to 168 in six faults at 20M.
- **At 400 ms, a whole batch took nearly ten round trips,** and the slowest streamed one eleven. I suspect TCP's slow start, and did not trace it. The run of kills there never began, since its generator was not ready in time.
- **On one machine the p99 was 2.5 times the median.** It was not traced. The run of whole batches there was stopped by its time limit before it reported.

## Trips, syncs, copies and changes of thread

For one batch of 50,000 rows, with three ledger nodes and a connection already open.

| After the close, by reading the code | 0.3.0 | Whole | Streamed |
|---|---|---|---|
| One-way trips | 8: two are the ticket's, beside the upload | 8, likewise | 6 |
| Syncs that the root waits for, one after another | 2 of the log, and 2 for `seen` | 2, and 1 | 2, and 1 |
| Copies of a row between machines | 2 in turn, of 24 bytes | 2 in turn, of 12 bytes | None but the last 2 ms of rows |

| On the leader, counted over 10 or 20 batches on one machine | 0.3.0 | Whole | Streamed |
|---|---|---|---|
| Bytes sent, with no relay following it | 2.44 MB | 1.38 | 1.47 |
| Syncs of any file, all through the interval | 7 | 14 | 120 |
| Times that a thread went to sleep, beyond those of an idle node | 172 | 165 | 2,150 |

So streaming takes work off the close, and pays with a sync and about 18 wake-ups for each step. The changes of thread after the close are the same in kind as in 0.3.0:
socket to Raft, to the disk and to the tree side by side, and back, and then to the disk and back for the seal. Together they take 0.5 ms on the leader before hashing, and 0.2 after the seal.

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
