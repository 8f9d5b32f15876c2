# Why a tag sleeps on a MinIO of four

## The problem

A slot on MinIO is a create, [a tag](bugs/minios-power-cut-stops-roots-for-good.md) and a read. At full size, on four servers and under proofs, a root took 114 / 969 ms.
In the same seconds a bare create took 27 to 31 ms at p50 and 60 at p90, and a bare tag 50 to 54 and **280.** [An earlier try](one-look-for-a-round.md#minios-tags) had guessed that the create's lock lingers, and pauses before the tag changed nothing.

## The cause

MinIO lets go of a lock in the background, after the call that held it has returned (`Unlock` in its `internal/dsync/drwmutex.go`). A call that finds a lock taken sleeps for a random time before it tries again.
A tag seems to take the name's lock twice, first to read the object and then to write it, and so to race its own unlock. That last step is inferred from this table, since no pause can help against it.

Four servers of 2025-01-20 on four shared cores, with one client, 80 times each in turn. Times are ms.

| After a create | p50 | p90 | Over 80 ms |
|---|--:|--:|--:|
| A tag | 11.9 | 308 | 22 |
| A tag, 20 ms later | 18.2 | 272 | 30 |
| A read | 3.1 | 7.3 | 0 |
| The same bytes again, with `If-Match` and a tag | 11.8 | 18.4 | 1 |
| A copy onto itself, with a tag | 10.0 | 16.4 | 0 |

## The options

Both calls that lock once looked like the answer, and would have saved the last read too. Neither is safe.

| Option | Verdict |
|---|---|
| A copy onto itself | `strace` shows it truncate and rewrite `xl.meta` **in place,** where a tag writes a new file and renames it. A late copy and a power cut could empty a slot that was confirmed. |
| The same bytes again | It gives the object a new time on each drive in turn, so a power cut may leave no time on enough drives. Nor does its answer tell a replaced object from one that a power cut had taken, and that is then as unsynced as before. Reasoned, and not tried. |
| Beginning an upload in parts, which goes to the same drives and takes no lock | Not tried. It needs another right for the abort, and each release of MinIO may or may not sync that file. |
| Dropping the last read if little time has passed | A promise would rest on a stopwatch. |
| **Sending the request again** | A sleeping request holds no lock, so a second passes it. Chosen. |

## Repeats

Tags were repeated already, after twice the last one's time and at most three times. One slow tag therefore made the next wait 100 ms, and a repeat could put the last read to sleep, which nothing repeated.
Now a tag is repeated after each median of the last 15, up to five times. A claim's create and reads are too, after 2.5 medians. Other readers repeat nothing, since each read can put a writer to sleep.

These are a tag and its read, from a script that does as the product does, 200 times each in a random order. The machine's load was about 150.

| Repeats | Mean | p50 | p90 | p99 | Tags sent for one |
|---|--:|--:|--:|--:|--:|
| None | 95.9 | 15.8 | 323 | 367 | 1 |
| As before | 28.9 | 15.3 | 57 | 216 | 1.6 |
| After 1.25 medians | 21.7 | 16.0 | 40 | 100 | 2.0 |
| **After 1** | **19.0** | **17.4** | **34** | **83** | **2.2** |
| After 0.8 | 18.1 | 15.1 | 31 | 80 | 2.6 |
| After 0.6 | 17.9 | 15.1 | 29 | 124 | 2.7 |

Then the product: `ed6c38ba` and the repeats in turn, as release builds on one machine of 32 cores with all four servers. Five ledger nodes took 110 batches of 5,000 changes, 200 ms apart, beside 2,000 proofs a second.
The second build also had [claims](one-round-for-a-root.md), which do nothing with a bucket. No answer was wrong or stale, and the lead never moved.

| Run | Before: root, p50 / p99 | Proof | Seconds stolen | With repeats: root | Proof | Seconds stolen |
|---|---|---|--:|---|---|--:|
| 1 | 25 / 193 | 10 / 86 | 1 | **26 / 60** | 10 / 44 | 2 |
| 2 | 26 / 203 | 10 / 152 | 1 | No result | | 105 |
| 3 | 33 / 514 | 13 / 269 | 75 | 59 / 176 | 18 / 153 | 232 |

So the tail is about a third, and the median no better. One run printed nothing within its 50 s, set-up included, and left no log. **Why is not known.** The script's wait for its bucket had no limit, and is a suspect.

A repeated create can meet its own first copy, and be told first that the slot is taken. The claim then reported another's slot, as the contract test showed on a busy MinIO. It now reads the slot's mark, and has won if that is its own.

## The lead

On [separate machines](runs/minio-of-four-on-machines.md), the leader handed over five times with no fault. It does so when a peer gets a slot first, after 500 ms. One sleep on a lock was enough for that, and a new leader is no better off.
That fits the refused writes of that run, which would be the peers' tries. Its logs are gone, so this is by reading, and was not reproduced. It now takes two such slots in a row.

## A slow MinIO

[The endurance run](endurance.md) began with a second ledger, whose anchor was in its MinIO of four. **Its roots fell behind at once, and were 46 s late after 85 s.** With no proofs they still were.
That MinIO was slow: hosts took half of two of its machines, a bare create took 50 to 220 ms, and a read 20 to 180. A slot should so have taken about 450 ms. It took 1 to 5 s.

MinIO's own trace showed why. Every wait in the ledger was a fixed time, chosen for calls of 10 ms.

- After 150 ms, each node read the slot that was being written, about ten times a second. Each read held the name's lock for 70 ms, so it was hardly ever free.
- After 500 ms the followers joined in. Each read 16 slots ahead, in 48 requests, and then created and tagged the slot too.
- Each of those calls was sent up to six times, and the copies that were given up stayed on the server for up to 9 s. One slot met 11 creates and over 30 tags.

Each row is 40 s of 5,000 changes every 500 ms and 5,000 proofs a second, with three ledger nodes. The changed builds were barely optimised. One MinIO machine was replaced after the first two rows, which had 50 s.

| Build, in order | Root, p50 / p99 ms | Late, of 80 | Calls to the anchor | Stale proofs, of 200,000 |
|---|--:|--:|--:|--:|
| `ebda8326` | 21,004 / 27,165 | All 100 | 5,684 | 2,617 |
| Followers wait longer, and read less ahead | 35,717 / 46,105 | All 100 | 4,409 | 3,782 |
| And every reader waits for 16 reads' time | 1,704 / 6,758 | 61 | 3,429 | 81,201 |
| `ebda8326` | 1,203 / 5,734 | 73 | 4,475 | 0 |
| **As chosen** | **538 / 2,324** | 46 | 2,430 | 727 |
| `ebda8326` | 2,908 / 8,057 | 78 | 4,215 | 0 |
| **As chosen** | **386 / 5,243** | 27 | 2,248 | 5,500, and 100 failed |
| `ebda8326` | 2,292 / 11,133 | 73 | 4,239 | 6,147 |

My first guess, that the followers' writes were the cause, was wrong by itself: the readers were. Holding all readers back alike then made two proofs in five stale.
So each node now times its reads of a MinIO. Followers give way from when a slot is due, and for 16 reads' time. The writer's own node looks after four, and begins a look at most twice in one read's time. Only a writer repeats a call, and not after 300 ms.
A reviewer then found two costs. With every call at 150 ms, 15% of proofs were stale, against 1 to 2% before. And after a slow spell, 17% stayed stale for 13 s.
So the writer's node now looks within 250 ms whatever a read takes, and one quick read ends a slow spell. The table is from before that.
That mended the second cost, with none of 1,220 stale. **It did not mend the first:** at a steady 150 ms, 11% are still stale, at 125 ms 3%, and at 100 ms none. A proof that comes during a write waits for it, and roots were put first.
Where a read takes under 10 ms the old times still apply. Other anchors are as they were.

**That halves the calls and ends the storm, but such a MinIO still makes roots late.** A slot is three calls in turn, and a tag still sleeps on its own lock. When one machine's calls took 1 to 2 s, no ledger node could sync the last slot, and none started until it was replaced. On machines like these, keep the anchor in etcd.

## What was left

- **Reads of a slot that is being written slowly still come every 150 ms,** or every four reads' time. Backing off further would pass a proof server's 500 ms, so that a hung write made proofs stale. A write that meets one now loses a repeat's gap, and not a sleep.
- Three calls in turn remain, so a MinIO's root is about twice its bare create at best. etcd takes one.
