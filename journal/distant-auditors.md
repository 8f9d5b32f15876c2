# Distant auditors: one flight for each batch

## The problem

With auditors 100 ms away, a cosigned proof took 393 ms, and 219 for a batch of 500 rows. The floor is a root, a round trip and the bytes.
That run had even tuned TCP on every machine. The aim here was a p99 of 250 with no tuning.

Times are in ms from the close. The machines were AMD EPYC (Zen 5) virtual machines on shared hosts, and their traffic crossed tunnels with packets of 60,000 bytes.
They came with BBR and receive buffers of 32 MB, so each was set back to Linux's usual CUBIC and 6 MB, with slow start after idle left on.
A run's first five seconds are left out unless it says so. The first batch on a new connection took 700 to 1,000 in every run, old and new.

## What each change gains

Two million entries, uniform keys, whole batches, one ledger node, two relays, and 12 auditors on six machines of 4 cores, of which 8 must cosign. One run each, of 30 batches.
0.3.0 ran under its own generator, which does not time the encoding of rows, so its root shows as 28 where the others' is about 40.

| Short slices | Paced | Kept warm | Cosigned, p50 | p90 | Worst | A blind batch's first byte to its last | Packets resent to an auditor |
|---|---|---|---|---|---|---|---|
| 0.3.0 | | | 317 | 584 | 792 | | 6 to 96 |
| no | no | no | 369 | 400 | 783 | 119 to 216 | 5 to 36 |
| yes | no | no | 285 | 309 | 316 | 94 to 132 | 1 to 18 |
| yes | 32 MiB/s | no | 265 | 280 | 434 | 73 to 99 | 0 to 4 |
| yes | no | yes | 276 | 304 | 425 | 103 to 144 | 0 to 42 |
| **yes** | **32 MiB/s** | **yes** | **231** | **246** | **263** | **60 to 68** | **0 to 4** |
| yes | 64 MiB/s | yes | 242 | 279 | 600 | 109 to 156 | 0 to 10 |

The trace showed where the time went. A batch's first byte came 50 ms after the relay had it, as it must. Its last came one or two round trips later.

**Short slices.** A follower holds the tree, so 64 bits name an entry. A blind batch falls from 3.2 MB to 2.0, and an open one from 2.5 to 1.0. The value hashes, 1.6 MB, are the floor.
Coding the gaps between paths might save 4 more bytes of 41, or 6 ms, and was not built. The follower rebuilds the plain slice from what it staged and compares digests, so a short slice is believed no more than a plain one.
A hub holds no tree, so the ledger tells it which records are inserts. Proof servers ask for short slices too. That takes 1.5 MB off their relay's link, and one accepted a batch at 76 ms against 82, in one run each.

**Keeping the window.** Linux halves a connection's window for each retransmission time-out, a round trip and 200 ms, that it has been silent. A stream is silent for over 400 ms of every 500.
The sender decides this, and any byte counts, so a heartbeat after 150 ms ends it. It is a frame that the feed already had. The plain feed keeps its one a second.

**Pacing.** I expected the kept window to be the large gain. Alone it gave 9 ms: six whole windows leave at once, the queue overflows, and CUBIC cuts each window below a batch.
A connection that is idle most of the time wins that back slowly. Each change needs the other. At twice the pace the losses came back, since six auditors then ask for twice the tunnel's 200 MB a second.

Large packets flatter 0.3.0, whose first window is then 600 kB. So the auditors were also made to ask for segments of 1,448 bytes, with three auditors on two relays and two to cosign:

| | Cosigned, p50 | p90 | Worst |
|---|---|---|---|
| 0.3.0, whole batches, root 38 | 354 | 414 | 783 |
| Short and paced, streamed, root 11 | 227 | 242 | 253 |
| And kept warm | 190 | 232 | 255 |

Not built: a second connection for each auditor, which would take more than its share of others' networks, and BBR by a socket option, which an unprivileged process may not be allowed.

## What the traces found next

**Going home cost 520 ms.** An auditor that had started on another relay went back to its own after 10 s, and dropped a warm connection for a cold one. Adding a relay does that to most auditors at once.
The old stream now stays until the new has brought a batch. A test shows it. A relay was not added under load in these runs.

**A late relay burst.** In two of six loads at full size, the auditors of the one second-level relay were 400 to 870 ms late for a few batches, together. That relay had its slices late,
and the pace counted from the header, so all the overdue slices left at once. Now 8 ms at most are made up. I take this for the cause from the code and the pattern. No loss was traced to it, and the runs in memory were not repeated.
In the three runs in 16 GiB that followed, no blind auditor had a batch's last byte later than 256.

**Short slices were unbounded.** They are held before they are checked, so a lying relay could have had a follower hold 64 MiB for each. Review found that. They are now 1 MiB at most.

## Out of memory

In 4 cores and 16 GiB, with uniform keys, a blind batch's last byte came at 125 and it was replayed at 225 to 257. For those 160 ms all four cores were about 90% busy:
265 core-ms in the engine, mostly rehashing buckets of 18 records, and 330 in the kernel for 16,000 reads from disk and the cached ones. Asking the disk sooner cannot shorten that, so it was not built.

## Catching up

An auditor was paused through a burst of 300 or 400 batches of 50,000 changes, at 300 million entries, 100 ms from its relay. One run each.

| In memory, kept to 4 cores of 8 | Blind: batches in the median second | Open |
|---|---|---|
| Eight streams, with batches from a relay's disk coming plain, and 2 batches read ahead | 21 | 26 |
| Those short too, 7 or more read ahead, and a newer engine | 28 | 26 |

In the first, the blind auditor replayed a batch in 25 ms and then often waited 10 to 35 for the next. In the second all four cores were busy. That is 1.3 to 1.4 million changes a second, where the target is 2.
Replay alone took 115 to 127 core-ms a batch in the first run, so 4 cores could do 1.6 to 1.7 million with nothing else to do. Folding, TLS and digests take the rest. Only a faster engine, or putting off folding, would help.

| In 4 cores and 16 GiB, before that change | Changes a second | Reads a second | The disk alone, 256 deep | Share | Cores busy |
|---|---|---|---|---|---|
| Open | 270,000 | 39,000 | 46,000 | 85% | 3.3 |
| Blind | 230,000 | 78,000 | 103,000 | 76% | 3.7 |
| Blind | 240,000 | 83,000 | 119,000 | 70% | 3.7 |

The faster disks outrun the cores. The two blind auditors' disks also filled during the run. Merging batches would share reads, but an auditor must reproduce every root.

## A hundred auditors

Only four relays read the ledger, and they spare its leader. The others form a tree below them. [The figures](runs/cluster.md#a-hundred-auditors) show the ledger's bytes flat from 4 relays to 8, and a third of 0.3.0's at 17.

The first run with 17 relays was far worse than the last: 572 at the median. Every fifth batch, the root itself was 200 ms late, and proofs, which need no relay, took 820 ms.
It began a minute after twelve of the relays' machines were started, and the hosts were shared. I did not find the cause, and did not get to run those keys again.

What gives way next is that every auditor posts every cosignature to every relay, and each proof server reads all of them from every relay: 1,700 of each a batch here. That keeps a cosignature
from depending on any one relay. Past a few hundred auditors, posting to three relays would be the thing to try.
