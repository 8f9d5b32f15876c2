# Statements for every account

## The problem

Month end is 40 million statements, and the aim an hour on 32 cores: 2.9 CPU ms for each. They would have taken days, for three reasons.

1. Each 40,000 accounts made a pass of their own over the period and both of its ends. At full size such a group touches every cell, so that is a thousand passes.
2. Each proof hashed its twig one hash at a time.
3. Proofs, signatures and the closing check ran on one thread.

## Options

The history is in order of path, and a statement in order of account, so something must transpose it. Only the last option was built.

| Option | Why, or why not |
|---|---|
| Larger groups | Memory holds the proofs of 400,000 accounts at best, which is still a hundred passes. |
| Sort every account's tags by path, join, and sort the result back | All reads are in order. But 200 assets make 8 billion tags, and the second sort has 600 GB of proofs. |
| **Copy the period to a local disk, and look each account up** | One pass, and no sort. It needs a disk that takes random reads, and room. |

The two ends are [served pins' files](served-pins.md). A third has each entry's opening balance and changes, with 32 bits of its path in memory. So the 192 assets that an account never had cost no read.
The files have no names, so no balance stays on the disk however the command ends. The third has checksums, since no proof covers a line.

A piece of the pass is sized from the median of 31 batches, and is cut in four if it has over a million changes after all. An account with over a million lines is read from the store by itself, in rounds, as before.

Up to 40,000 accounts still share one pass with no copy, as do any number with `--at-once`. They gain the faster walk and the other cores.

## The output

Forty million files are too many for one folder of ext4, so each million after the first has a subfolder. `--out -` prints JSON Lines instead, for a program that stores or sends them.

## Measured

**The hour is not shown.** These are single runs of `bench/cluster/statements.sh`.

| Build | Ledger and period | Accounts | Result |
|---|---|--:|---|
| `1d57f6de`, on a quiet machine of 32 cores | 15 million entries, 100 batches of 50,000 | 10,000, to a folder | 19 s, and 46 CPU seconds |
| With the copy, on the same | The same | 2,000,000, to `wc` | Stopped unfinished after 170 s, setting up included. The aim allows 180 for the command alone. The machine averaged 9 busy cores |
| With the copy, a debug build on 4 busy cores | 60,000 entries, 10 such batches | 8,000, to `wc` | 6 s, and 11 CPU seconds: 1.4 ms and 25 KB each |

So the CPU for a statement of few lines is within the 2.9 ms, but most cores were idle. My guess is standard output, where each statement holds one lock while a pipe takes it. That was not profiled then.

A month at the full load has 6,500 lines for each account, which leaves under 0.4 µs for each, and needs 2 TB of scratch. Nothing of that size was run.

## The lock

The guess was right. The lock was fair, so it was handed to a thread that was asleep, and stood idle until that one had a core. On a busy machine, 16 threads did the work of one: 70,000 statements took 126 s and 125 CPU seconds.
One thread now prints all lines from a queue of 256.

With 1.5 million entries and 20 batches, on a quiet EPYC of 32 cores, three runs of each in turn gave the same 5.4 GB for 200,000 accounts. The times include the copy.

| | Seconds | CPU seconds |
|---|---|---|
| `f48cf11d` | 19, 24, 22 | 196, 210, 188 |
| One thread prints, and [twigs are hashed together](served-pins.md#at-full-size-the-disk-is-the-limit) | **7, 8, 7** | 197, 214, 194 |

That is 25,000 a second or more, and the hour needs 11,100. But these statements have few lines, and the copy was all in memory.

## Next, in order

1. Time all 40 million accounts, and a folder beside `--out -`.
2. A statement makes about 24 reads of the copy, one at a time. If memory cannot cache it, the hour needs 270,000 a second.
