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

## Not measured

TCP's slow restart after each idle half second, over a long round trip. The kernel at hand has no `netem`.
`docs/feed.md` names the two kernel settings that should remove it.
