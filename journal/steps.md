# Doing a batch's work before its close

0.3.0 tagged, netted and hashed a batch after its last row. With open batches the rows come all through the interval, so the aim was 2 ms from the last
row to the header, for under twice the processor time of a whole batch. [The manual](../crates/replica/src/stage/mod.rs) says what was built.

## How it was measured

A driver gave decoded rows to a `Replica` as a ledger node does, with folding and the scrub running, and timed from the last row's arrival to the signed
header. In the quiet runs of whole and streamed batches with no memory limit, and of the sustained rate, a second replica then replayed every batch against its header.
`bench/engine --layer ledger` has since taken its place. Timers for each stage and a switch for each change were patched in.

All runs have 50,000 uniform rows every 500 ms, on 8 virtual Zen 5 cores. Times are in ms, and CPU is that of the compute threads for one batch.

| Set | Entries | Machine | Engine | Batches a figure |
|---|---|---|---|---|
| **Quiet** | 300M | Nothing else on it. Its speed still drifted by a fifth within a run, so smaller gaps mean little. | In place, as it first landed | 12 to 36; 720 sustained |
| **Shared** | 10M | Beside builds. Rows come every 3 ms, and closes at any moment between them. | After its first tuning | 12 |

## Results

Quiet, three runs, with steps of 32 rows. A step now has 16, which is worth 0.1 to 0.2 ms.

| Rows come | p50 | Worst | CPU | Target |
|---|---|---|---|---|
| All at the close | 17.1, 18.6, 15.1 | 18.6, 20.3, 18.4 | 128, 137, 114 | 8: missed |
| Every 5 ms | 2.58, 2.62, 2.33 | 3.1, 5.6, 2.9 | 176, 183, 157 | 2: missed. The CPU is within its target. |
| The same, told it has 32 GiB | 2.57, 2.48, 2.36 | 2.9, 2.9, 2.7 | 185, 165, 174 | |
| The same, a fifth on four entries | 2.67, 2.81, 2.38 | 2.8, 3.5, 2.6 | 155, 171, 131 | |
| The same, a fifth with the close | 5.8, 6.4, 6.0 | 6.3, 7.0, 6.3 | 176, 182, 158 | |

Back to back it took 2.4, 2.6 and 3.1 million rows a second, against a target of 5. That is not a steady state: folding had not been round all the slices by
the end. Replay on four threads took 1.8, 1.7 and 2.0 million, against 2.

In the shared set, as the code now is, a whole batch took 10.2, 10.6 and 9.1, and a streamed one 1.5, 1.4 and 1.2, for 1.6 to 1.8 times the CPU.

## Each stage beside its floor

CPU for one batch, the middle of three runs. The hashing floors are the kernels' best rates on an idle core. The quiet machine hashed at less than half of
those. The others are estimates, at 10 GB/s a core.

| Stage | Floor | From | Whole: quiet, shared | Streamed: quiet, shared | After the close |
|---|---|---|---|---|---|
| Tagging | 3.6 | 5 blocks a row | 13.1, 5.2 | 13.7, 6.3 | The last rows |
| Gathering into slices | 0.5 | 96 bytes a row | 1.6, 1.4 | 3.6, 3.1 | The last rows |
| Sorting and netting | 0.9 | One sort of 8-byte keys, 64 bytes written | 2.4, 1.4 | 6.5, 3.9 | The last rows |
| The tree | See the engine | | 102, 57 | 133, 87 | The last rows, and those waiting |
| Sorting and encoding | 0.8 whole, 2.3 streamed | 8.2 MB written; streamed, also a sort and 8.8 MB read back | 2.5, 1.5 | 5.4, 2.4 | All |
| Totals and their digests | 0.3 | 6,800 blocks, one at a time | 0.9, 0.6 | 1.2, 0.6 | All |
| Three digests a slice | 1.3 | 127,000 blocks | 3.6, 1.7 | 3.7, 1.6 | All |
| Opening, with the blinders | | | 0.04 shared | 0.04 shared | None |
| Crown and table, on one thread | 0.01 | 260 blocks | 0.02 shared | 0.02 shared | All |

Signing counts in every time to the header, and was not timed alone. The tree is four fifths of a whole batch. The digests cannot start before the close, since a delta is
sorted and begins with its count. With encoding and totals they make 0.6 to 1.3 ms on 8 cores, which no size of step removes.

## What each change gains by itself

Quiet, rows every 5 ms, one change undone at a time. The control ran first and last.

| Variant | p50 | CPU |
|---|---|---|
| Control, first | 2.21, 2.16, 2.44 | 162, 149, 176 |
| Control, last | 2.58, 2.46, 2.29 | 176, 179, 141 |
| No steps: all at the close | 18.9, 18.1, 14.9 | 140, 136, 113 |
| The last rows take a step of their own, on one thread | 3.26, 3.67, 2.90 | 154, 171, 133 |
| The close does not first read its rows in order | 2.92, 2.91, 2.23 | 162, 176, 136 |
| Digests one at a time | 2.64, 2.71, 2.29 | 170, 162, 136 |
| Every step on all threads | 2.47, 2.37, 1.88 | 256, 227, 195 |
| A step for any number of rows | 1.99, 2.24, 2.14 | 173, 174, 211 |
| The work-stealing pool | 2.34, 2.60, 2.20 | 175, 194, 151 |
| All six undone | 2.95, 2.94, 2.64 | 345, 354, 300 |

Steps are nearly the whole gain in time, and the rest mostly keep the CPU down. Reading in order halved the encoding stage, from 8.4 and 7.9 to 4.4 and 3.8
beside builds. Digests side by side gained less than the drift. I had expected them to be the largest part of the close, and cold memory was.

### The size of a step

| Rows waiting | Quiet p50 | Shared p50, rows every 3 ms | Shared CPU, against a whole batch's 73, 65, 68 |
|---|---|---|---|
| 8 | | 1.66, 1.18, 1.17 | 169, 126, 117 |
| **16** | 2.26, 2.16, 2.32 | 1.50, 1.36, 1.22 | 115, 118, 106 |
| 32 | the control | 1.69, 1.30, 1.29 | 140, 93, 94 |
| 64 | 2.79, 2.57, 2.88 | | |
| 128 | 3.80, 3.32, 3.84 | | |

I guessed that steps under 32 rows would waste the lanes, and then chose 8. That cost up to 2.3 times a whole batch's CPU, so it is 16.

### A close that finds a step under way

The driver's closes first came on the beat of its rows, so they never met a step. On separate machines the leader's close waited 1.06 ms for one at the median.
Spreading each step over more threads shortens the wait for 40% more CPU. Instead the close now stops the step after its current slice. With closes at any
phase, the 85th percentile until the last rows were tagged fell from 0.79, 1.28 and 0.79 to 0.24, 0.29 and 0.27, beside builds.

## No table of entries

The plain way to net as rows come is a hash table for each slice, with each entry's first balance, net and first rows. I did not build it. The tree already
holds the running balance, and the digest of the rows needs every row sorted at the close anyway. So rows are appended to a list, a step notes the old and
new amount and the value hash, and one sort of 8-byte keys at the close brings an entry's history together. Only sums out of range need a map, and it is nearly always
empty. A refusal's row is found at the close, from the same list, so it cannot depend on the cut.

With one row an apply, 10,000, 100,000 and 400,000 rows took 87, 89 and 85 µs each, mostly in waking threads. With 95% of a whole batch on four
entries, 10,000, 100,000 and a million rows took 0.6, 0.6 and 0.7 µs each.

## The thread pool

Timed alone, with tasks that spin for a set time after 5 ms of rest, beside builds. These are medians in µs, from two runs.

| Pool | A close: 12 tasks of 50, then 8 of 300 | CPU beyond its 3,000 | A whole batch: 5,040 on each core |
|---|---|---|---|
| rayon, splitting the range | 1,096, 900 | 2,216, 1,656 | 5,762, 5,941 |
| rayon, one job a thread on a shared counter | 862, 806 | 1,376, 1,251 | 5,672, 5,670 |
| **Our own, asleep when idle** | 738, 689 | 678, 582 | 5,476, 5,495 |
| Our own, spinning for 50 µs | 672, 627 | 1,029, 926 | 5,321, 5,323 |

With four low-priority threads always busy, a similar close took 2,965 on rayon and 777 on ours, and a whole batch 32,193 and 6,958. The likely cause is that rayon's idle
threads yield in a loop, which hands the core over for a whole tick. That is why it was replaced, for on the quiet machine, with one thread folding, the two are within the drift.

| Also tried | Result |
|---|---|
| Spinning between passes | Gains 60 µs for 350 of CPU. Left out: the close became one pass, and small machines would pay. |
| Waking two threads for a job, since each keeps to a core that may be taken | A lone 500 µs job's p98 fell from 4,975, 4,096 and 3,241 to 1,473, 1,843 and 797, for 50 of CPU. Kept. |
| Woken threads help to wake the rest | No change on 8 cores. Kept for larger machines, where it was not measured. |
| Longer turns for background threads, so that a waking one preempts them | No clear change. |

Keeping a slice on one core was not tried. A batch's share for one core is many times its cache, and steps run on one thread. Threads draw slices from one queue,
which lets the others cover for one that wakes late.

## Followers out of memory

I meant to start every slice's reads before replaying any. With the segments dropped from the page cache before each batch, at 40M entries on four threads, that
took 342, 456 and 344 ms a batch, against 267, 368 and 251 as it was. Each slice already asks for its 800 reads at once, which fills the disk's queue of 256 and
gives 150,000 to 215,000 reads a second. Asking for more only blocks the threads that could be hashing. Replay is unchanged.

## A whole batch, while it arrives

At full size a whole batch took 54 ms, and the leader still computed for 14 ms after its close. That looked like no overlap at all, and a profile showed steps on about 1.7 cores of three, where the close had 2.3.
So a switch gave steps more threads, or left all to the close. Three nodes of 8 cores had 20 million entries, and a link that took 13 ms over 50,000 uniform rows. Each cell is the median root of 10 batches, in ms.

| Steps | Run 1 | Run 2, with 105 s stolen | Run 3, with 232 | A follower's work after the close |
|---|--:|--:|--:|---|
| None | 43.4 | 41.3 | 40.5 | 19.8, 17.1, 17.0 |
| **A thread for 1,024 rows, as built** | 40.9 | 34.3 | 62.7 | 10.6, 10.1, 32.1 |
| For 256 | 35.2 | 35.2 | 38.6 | 11.3, 9.8, 11.8 |
| For 64 | 38.2 | 36.2 | 34.0 | 11.1, 9.7, 9.0 |

**The overlap is there, and takes 7 to 9 ms off a follower's work.** More threads left that as it was, but for one run that its host held up, so nothing was changed. The roots are too noisy to rule out a gain of 2 or 3 ms.
The likelier limit is that small steps cost up to twice as much for each row, since each rehashes the top of its slice. What is left to try:

1. Have a step hash only the low levels, and leave the top to the close.
2. At full size the middle follower had the close about 9 ms after the leader. Sending rows first to the two quickest of four might halve that. It gained nothing [with two followers](upload-overlap.md#what-was-tried).
3. The exchange spends about 3 ms encoding before its first byte leaves. An open batch has no such wait.

The answer and `seen` were read for waste too. They are a sync, two changes of thread and about 25 quick system calls, and were left.
