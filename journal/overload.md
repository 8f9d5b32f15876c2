# Overload and bad input

Every queue and body had a stated limit, and each limit had a test. The question was whether the
limits hold against callers who are rude as well as many. Several did not.

All figures are from development builds on a 32-core machine whose load average was 130 to 890.
Memory figures are sound; times show only that batches went on.

## A limit must end with its job, not with its caller

A proof server admitted 128 large requests at once, and its flood test passed. But a request's place
belonged to its handler, which is dropped when the user hangs up, while its job stays in the thread
pool's queue. Users who sent 1,000 tags and left after 20 ms got past the limit without end. The
follower's sync shares that queue, so new batches also waited behind it.

With 2,000 such users the server grew from 0.3 to **5.8 GiB in 90 s** and was still growing. With the
fix it stayed at 291 MiB through 113,080 hang-ups. The archive's limit on cold reads had the same
flaw, on threads shared with the Raft log. Checks of cosignatures had no limit but the connections',
on the threads that compute roots. Those two were found by reading, and not measured.

| Option | Why not |
|---|---|
| Move each handler's permit into its job | Bounds memory, but 8,192 admitted requests would still stand before the follower's sync. |
| Skip a job whose caller has gone | The queue still grows, and some jobs must run regardless. |
| Refuse when a lane's queue is long | It would refuse the log's own sync too. |

So callers wait at a semaphore, `host::Turns`, where a hang-up leaves nothing, and the job carries
the permit. Only a few such jobs are ever in a lane.

## Strangers should cost nothing before they are known

Each connection to a member's port got a 128 KiB read buffer before its handshake. The buffer was
expected to stay untouched and so cost nothing. In fact 2,000 silent connections added 250 MiB to a
relay, which is 2 GiB at the port's limit. The buffer is now added once the caller is a member, and
the same connections add 17 MiB.

Two more came from multiplying limits together. Each of 30 auditors could have a hub hold 256 MiB of
evidence at once; now two can, and small evidence never waits for them. And a refusal of bad JSON
quoted up to the whole body.

## What the nodes withstand now

`OVERLOAD_CALLERS=2000 cargo test -p rootbook --test overload -- --nocapture`: one cluster of 100,000
entries, 12 batches of 2,000 rows for each trouble, all saved. Memory is the peak so far, in MiB.

| Trouble | Median time to save | Ledger node | Relay | Proof server |
|---|---|---|---|---|
| None | 44 ms | 137 | 57 | 193 |
| 2,000 users asking for 1 tag | 237 ms | 143 | 58 | 227 |
| The same, for 1,000 tags | 2 s | 152 | 65 | 319 |
| 2,000 users who hang up | 388 ms | 167 | 68 | 319 |
| 2,000 users who never read | 557 ms | 168 | 69 | 332 |
| Endless bodies | 106 ms | 177 | 77 | 332 |
| A paused auditor | 52 ms | 183 | 81 | 332 |
| An auditor posting forged cosignatures on 600 connections | 109 ms | 215 | 113 | 332 |
| An auditor opening 600 streams and reading none | 632 ms | 235 | 123 | 332 |
| 2,000 half-open connections on each port | 151 ms | 262 | 140 | 332 |

The exchange shares four threads with the crowd here, so its times include its own wait for them.

### What reaches the ledger

On separate machines a flood can delay a root only through the ledger nodes' own work, which is the freshness rounds. So
we measured their processor time. A release build, 3 ledger nodes, 1 relay, 3 auditors and 50,000 entries, with 40
batches of 1,000 rows in 20 s, all published. One run each, on 16 threads at a load average of 180 to 440.

| Proof servers | Trouble | Proofs answered | Busiest ledger node | Root, median | Proof, median | Peak MiB: ledger, relay, proof server |
|---|---|---|---|---|---|---|
| 2 | None | 20 | 1.45 s | 95 ms | 28 ms | 122, 70, 128 |
| 2 | 1,000 proofs a second | 20,000 | 1.79 s | 119 ms | 63 ms | 138, 72, 128 |
| 2 | 50,000 a second offered | 61,029 | 1.88 s | 153 ms | 5 s, in the generator's queue | 148, 75, 138 |
| 2 | A paused auditor | 20 | 1.45 s | 114 ms | 18 ms | 151, 82, 138 |
| 2 | None, again | 20 | 1.40 s | 150 ms | 22 ms | 160, 88, 138 |
| 50 | None | 20 | 1.96 s | 330 ms | 58 ms | 131, 98, 101 |
| 50 | 1,000 proofs a second | 19,233 | 2.33 s | 502 ms | 3.5 s | 148, 101, 111 |

Proofs cost a ledger node about 0.02 of a core more here, and a paused auditor nothing. Memory rose as much with no trouble as
with any. But starved servers hold few rounds, so this is a floor: [freshness](freshness.md) has the cost on a
quieter machine. The two rows with no trouble differ by as much as any trouble does, so the times show only that roots went
on. Whether a flood delays one by a few milliseconds needs quiet machines, and was [measured later](proof-speed.md#a-true-overload).

## Fuzzing

Mutation alone stops at the first checksum, so each target makes the checksums fit afterwards. A
counting allocator fails any input that asks for memory out of proportion, even if it never touches
it. Private decoders are compiled into the fuzzer from their own files, which keeps them private.

It found two faults, each within 1,000 executions, and none in the protocol:

- The Raft log allocated a record's stated length before looking at the file's: 33 MB for 298 bytes.
  The archive did the same for slices, up to 4 GiB, which reading had shown.
- `rootbook check` walked every header slot up to the highest number in any batch file's name, so
  one stray file made it hang.

The `books` target ran 37 inputs a second. It looked like a slow path in our reader, but `perf` showed
the fuzzer tracing `csv-core` as it built its tables, so that crate is now built without coverage.
That gave only 200 a second, and the first guess had been right after all: the reader built those tables for every line
that might be the header, with each of four separators. It now builds them at the first quote. The target then ran
6,800 inputs a second from its seeds, and 1,763,228 in five minutes on two processes, with no fault.

Executions after the fixes, all clean, in runs of under a minute each. They deserve hours.

| Target | Executions | Target | Executions |
|---|---|---|---|
| `receipts` | 803,651 | `segments` | 218,171 |
| `proofs` | 977,711 | `archive` | 98,751 |
| `evidence` | 651,502 | `board` | 207,545 |
| `encodings` | 738,399 | `logbook` | 150,914 |
| `disputes` | 566,642 | `feed-frames` | 107,003 |
| `submit` | 460,342 | `feed-requests` | 120,510 |
| `ledger-records` | 530,271 | `values` | 436,212 |
| `raft-frames` | 476,825 | `books` | See above |
| `raft-log` | 369,323 | `configuration` | 124,490 |
