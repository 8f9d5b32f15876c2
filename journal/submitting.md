# Submitting: one path for every way in

## The problem

In 0.3.0 nothing left the exchange until a batch was whole. `submit` read the file, then connected, then took a ticket, then uploaded. After the answer it
parsed the trust file, checked a signature and synced twice. A new leader was found by polling every 15 ms, and a paused one was suspected only after 150 ms.

Now the library, `submit`, the spool and `stream` all push rows into an open batch, and one task for each batch sends them (`crates/client/src/submit/attempts.rs`).
The early upload is gone.

## What was decided

| Choice | Why | What else was possible |
|---|---|---|
| A push copies the row under a lock, and wakes the sender only at a chunk's first and last row. | About 20 ns a row in a profile. Packing takes five times that, on other threads. | Packing in the caller. |
| A chunk leaves when it has 512 rows, or 2 ms after the last. | At 100,000 rows a second, about 100 are left at the close. | 5 or 10 ms. Not measured: the leader gathers 256 rows for a step in any case. |
| A backlog of chunks is packed on up to eight tasks, and before there is a connection. | One core packs about 120 MB/s of short names, and links carry 100. | Its gain by itself was lost in the noise of a shared machine. |
| The next batch's request starts once the last one's close is logged. | Its rows wait one round trip, 500 ms before they matter. Two uploads never share the link. | Starting at once. |
| A batch that is given up only closes its connection. | The leader drops it when another needs the ledger. | An `abort` frame, which needs a task that outlives the batch. |

## Failover

Calls wait at every follower, and are answered when it leads. Polling remains only for when those have died unnoticed.
From the fault to the root, by `bench/cluster/failover.py` through `stream`, on one busy machine, as median / worst in ms:

| Round trip | Fault at the close | One waiting call at each node | Three | Of which the election |
|---|---|---|---|---|
| 3 ms | None | 15 | 14 / 28 | |
| | Killed | 53 / 85 | 24 / 29 | 11 |
| | Paused | 182 / 227 | 156 / 162 | 142 |
| | Cut off | 180 / 251 | 151 / 163 | 137 |
| 400 ms | Killed | 8.5 round trips | 6.5 | 3 |

The first column had 40 faults of each kind at 3 ms, and the second 10, at another time and with other changes between. So only the last row isolates the gain.
With one call, the next batch's ticket could take the only open connection, and the closed batch paid for TCP and TLS.

The waiting calls at first showed the exchange's newest header. That made an idle exchange a witness, which the tests of rolled-back disks do not expect.
The header now goes with each ticket and each batch, so a ticket from before a rollback cannot skip the check.

## A slow ticket is not a fence

The leader reads a fence's age at some unknown point of a call. The old rule asked twice, and took a doubt for "ended", so
[two slow answers fenced a later submit](outside-check.md). But a call bounds the age from both sides, and `outcome` waits at least 5 ms before it returns.
So there are three answers: after the fence, before `outcome` returned, and unknown. Unknown asks again.

A submit that begins within a round trip of the fence stays in doubt on a link slower than 5 ms, however often it asks. After eight answers its outcome
is unknown, which is never false. A longer wait in `outcome` would settle more of those, but clients of 0.3.0 wait only 5 ms.

## `seen`

The promise is that a header is durable before its caller hears "saved", so the write cannot go to the background. What can is making the file.
A script that does only the file operations gave these on a small cloud machine, in ms. On the build machine all three are under 0.2.

| Write | p50 | p90 | p99 |
|---|---|---|---|
| A new file, sync, rename, sync the folder | 1.92 | 3.01 | 4.23 |
| **Fill a draft that is already durable, sync, rename** | 1.12 | 1.78 | 2.69 |
| Overwrite `seen` in place | 0.77 | 1.21 | 3.40 |

The header is 723 bytes, so in place a power cut could tear it, and the exchange would then refuse to submit. The draft was chosen, but it left the newest header under
a name that [operators did not copy](bugs/power-cut-leaves-seen-a-batch-behind.md). With the folder's sync it gains little, so the first way is back, and the third serves on a full disk.
The trust file is read, and the signature checked, only if `seen` is not what this process last found or wrote.

## `stream`

One thread only reads, so the writer never waits for parsing or the ledger. The backlog is raw bytes with the time of each read, so a batch that waited keeps its
close time, and an `outcome` asked meanwhile ends it. Nothing is synced, since the writer keeps each batch until it is saved.

With the ledger down, a writer put 200 batches of 50,000 rows, 1.2 GB, down the pipe in 1.4 s, and the process peaked at 87 MB. They were saved 4.4 s after the ledger was started.

Parsing and taking outcomes share a task. With a thread for each, a batch could be opened just after a rejection had been taken, and would not be tied to it.
For the same reason, a batch that is given up unclosed does not hide the one before it from the next.

## Time for each way in

`bench/interfaces/ways_in`, with 64-byte names, 1M entries and three ledger nodes on one machine, in memory. The builds ran in turn, at a load of 30 to 47 on 32 cores, so medians
moved by half between two runs. Both are given, in ms, as median (best).

| Case | 0.3.0 | Now | 0.3.0 again | Now again |
|---|--:|--:|--:|--:|
| `submit`, 1 row | 21 (12) | 21 (13) | 14 (9) | 18 (10) |
| `submit`, 50,000 rows of CSV, 4 MB | 88 (40) | 48 (34) | 76 (40) | 69 (35) |
| The same, piped | 63 (43) | 48 (38) | 87 (50) | 64 (35) |
| The same as JSON Lines | 121 (53) | 54 (34) | 95 (55) | 69 (48) |
| `spool drain`, 200 batches of 1 row | 139 (135) | 222 (219) | 289 (268) | 245 (234) |
| `spool drain`, 10 of 50,000 | 311 (230) | 295 (273) | 332 (221) | 333 (279) |
| `stream`, 200 of 1 row | | 160 (138) | | 144 (105) |
| `stream`, 10 of 50,000 | | 334 (245) | | 211 (204) |

That is 55 to 91% of 0.3.0's time for the CSV file, against a target of 40%. The target is for separate machines, where half the bytes and the overlap with the handshake
count, and neither does on loopback. The command now takes about 13 ms more CPU, mostly to pack.

| Change | By itself |
|---|---|
| Cells are found 16 bytes at a time, and an account is checked with no early exit | Parsing 4 MB of CSV: 7.2 to 6.2 ms |
| A JSON row in the usual form skips the general parser | 15.4 to 7.3 ms |
| The spool reads each later batch's time once, and not 64 times (between the two runs above) | 600 small batches: 660 to 270 ms of CPU |
| A file under 512 KiB starts no threads | Not timed alone. With three threads, one row took 20 ms of CPU against 0.3.0's 12. |

**Tried and left.** Half of a small `submit`'s CPU samples were the kernel zeroing huge pages for the allocator. Without them the median was lower in five of six
comparisons, and the best time no better, so a quiet machine must decide. `submit` still reads a pipe a MiB at a time, so up to that much is parsed after its end.
