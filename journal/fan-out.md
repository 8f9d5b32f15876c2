# Fan-out: from one batch to thirty auditors

## The problem

A batch is 2.5 MB open and 3.2 MB blind. Measurements on small cloud machines, made before any code, put one copy at
12 ms and thirty at 436 ms, which is most of the interval. So the ledger must not feed auditors, no follower
may slow another, and none may believe the relay that stands between it and the ledger.

## Relays against direct streams

`cargo bench -p rootbook-feed -- RELAYS AUDITORS 30` runs every node in one process, over mutual TLS on
loopback, and times a batch from the ledger's append until the last auditor has checked it. One run each, of
30 batches, on a 32-core AMD EPYC that was also compiling. The bytes are exact. The times are rough upper
bounds, and rows with different loads cannot be compared.

| Relays | Auditors | The ledger sends, a batch | Median | Worst | Load average after the run |
|---|---|---|---|---|---|
| 0 | 1 | 2.5 MB | 7 ms | 13 ms | 49 |
| 1 | 1 | 2.5 MB | 16 ms | 26 ms | 53 |
| 0 | 30 | 92.1 MB | 26 ms | 51 ms | 20 |
| 4 | 30 | 10.0 MB | 69 ms | 117 ms | 22 |
| 0 | 100 | 307.0 MB | 90 ms | 163 ms | 63 |
| 4 | 100 | 10.0 MB | 157 ms | 299 ms | 78 |

On one machine relays only cost time: loopback has no bandwidth to save, and four relays each check, store
and blind the batch on the same cores. What they buy is the third column, which stays flat from 30 auditors
to 100. A profile of the 4 and 30 case has no single large cost: SHA-256 18%, fresh pages from the kernel
10%, copies about 8%, AES-GCM 4%, deriving the blind form 2 to 3%.

## Decisions

These were reasoned, not raced against built alternatives.

**Readers pull.** A queue for each follower needs a rule for when it fills, and a broadcast channel needs a
second path for a follower that fell off its end. Here a stream is a batch number that its connection
advances, reading from memory or from disk as it happens to find. Catching up and keeping up are one code
path, and a stuck reader holds one batch. The blind form is derived by the first reader to ask, in a job that
runs whether or not that reader is polled again. A lazily initialised cell would have let a stuck reader hold
the initialisation, and with it everyone else.

**A relay forwards before it has the whole batch.** It checks slices in groups of 256 KiB, about six at the
usual size, so that a thread is woken ten times a batch and not 64. If its source dies halfway, it finishes
the same batch from another, and its own readers see only a pause.

**One file for each batch.** Large append-only volumes need fewer syncs, but then a gap, a backfill, a repair
and retention each need their own code. With a file each, all four are "write a file" or "remove a file".
The price is two syncs a batch and two a group, none of which a root waits for. Files are renamed into place
one at a time: with one folder sync for a whole group, the power-cut test fails, because renames may be undone
in any order and leave a gap.

**Headers in slots by batch number**, so a hole needs no index. "Was this id saved?" is a bisection that
answers with an error, never "no", if it meets a hole.

**Lag is found by asking others.** A relay that is cut off from the ledger sends the same heartbeats as one
whose ledger is idle, so no time-out can tell them apart. Twice a second a follower fetches the signed head
from two other sources. That also lets it notice a fork that its own source would never show. A source with
nothing to send is left after one probe. One that sends slowly is left only after ten, and only between
batches, since a new connection over a long round trip is itself slow and an eager rule would never settle.
That proved too patient for a source that had been keeping up: see [slow-disks-and-sources.md](slow-disks-and-sources.md).

**"Gone" takes half of a tier.** One source's word would make an auditor skip batches during a short
partition. Everyone's word would let one dead machine block it for ever.

**A relay passes on a header that breaks the chain, and then halts.** Had it only halted, its auditors would
see a quiet feed and hold no evidence.

## What the tests found

The fault tests passed on their first run, which says little, so eleven bugs were planted one at a time.
Eight were caught. Of the other three:

- Leaving out the folder sync after a new header file went unseen, because the test ran a second, healing
  pass before it looked. It now checks the disk after the first power cut too, and catches it.
- Leaving out the folder sync at start went unseen, because no test cut the power straight after a restart.
  One does now, and catches it.
- Appending to the cosignature file after a failed write, where the code replaces it, changes nothing that
  can be observed: the same bytes are written to the same place again.

Changes of key were first found by bisecting the headers on their key id. That misses a change from key A to
B and back to A. The archive now also notes each change that an append or the scrub comes across. Just after a
restart, and until the scrub has read the headers, such a pair can still be missing from `/v1/handovers`.

## Replaying slices as they arrive

With 30 auditors of 300 million entries, each on a machine of 4 cores and 16 GiB, a cosigned proof took about 490 ms at the median.
An auditor had a batch 200 ms after the header's time, and had replayed it 180 later. A relay's tunnel carries about 200 MB a second, so
its six auditors spend some 90 ms just receiving. Their disks sat idle meanwhile, and then their links did.

Relays already saw a batch grow. Now followers do too, and stage whichever slices are there. The hard part would have been judging half a
batch, so they do not: a mismatch found early is dropped, and the whole batch is replayed and judged as before. The only new state is some
slices being a batch ahead, which a restore already discards. I first wrote a line to discard them, and learnt that it was idle when the test passed without it.

Half of the auditors were restarted with the change, and both halves ran at once. These are each machine's means over 15 s, in ms from the header's time to replayed.

| Blind auditors | Machines | Median | Range |
|---|---|---|---|
| As released, with the finest tree that fits | 5 | 502 | 401 to 673 |
| As released, with buckets of 39 | 6 | 406 | 392 to 508 |
| Buckets of 39, and replay on arrival | 11 | 380 | 325 to 436 |

I had hoped for the whole 90 ms and got about 25. That build also [reused files](folding.md#reuse-does-not-pay-out-of-memory), which cost these nodes
a fifth more reads and hid some of the gain. A twelfth machine with the change is left out: its disk gave 55,000 reads a second, and it was still catching up.
With both mended, the cluster's median was about 400.

The same run showed a false alarm. A restoring auditor hashes for seconds on end, so the digests of arriving slices wait their turn, and the probe blamed the
relay twice a second. Time spent in that queue no longer counts against a source.

**A restart is slow on such a machine.** Under load it took about 140 s to be restored, and two to three minutes more to be level, at about four batches a
second. Over half of its four cores went to the kernel's reads. Restart such auditors a few at a time: with 16 of 30 away, nothing was cosigned for three minutes.

## From 30 auditors to 100, on separate machines

[The ledger's traffic did not move](earlier-runs.md#fan-out). The relays' did, and five small ones were too few. Each then had 20 readers and 128 MB a
second to send through a tunnel, and the slowest auditor fell 11 s behind in 40. Relays are the thing to add, at about one for every six distant auditors.
