# One way to restore, and never crying wolf

## The problem

A tree has to be rebuilt in five situations: a restart, a new follower, a ledger node that has fallen
behind, a damaged slice, and an auditor whose replay differs. Five code paths would mean four that hardly
ever run, and other stores have shipped bugs in just such paths.

## One procedure

Slices are independent trees, and every header binds each slice's subtree. So any copy of a slice can be
checked alone, at whatever batch it happens to be, wherever it came from:

1. Get each slice at some batch: from memory, else its own segment, else a peer's piece. Check it.
2. Replay from the oldest of those batches. A slice joins in when the replay reaches it.

A damaged segment, a segment too old to check and a slice with a flipped bit are all just missing. The only
writes are whole segments, renamed into place after their check. So there is no restore state on disk, and
nothing to recover after a crash but by running it again.

| Set aside | Why |
|---|---|
| A snapshot of all slices at one batch | A ledger node would have to pin every slice through a whole download, or fold them all at once. |
| Replaying each slice on its own stream | 64 streams a follower, each checking the same headers. One stream costs some slices that are not needed yet. |
| Dropping old slices on the first 410 | A relay with a fresh disk says 410 too. They now stay until a later piece has been checked. |
| Pinning all 64 slices for a reader | A proof touches one. The header is held and the slice pinned for each proof, so a slow reader holds back no memory. The price is a refusal if the batch leaves the window in between. |

These were argued, not built.

## Whose fault is a mismatch?

The fast replay only says that a slice differs. It names no rule. The auditor then builds the evidence from
its own tree, encodes it, decodes it, and runs it through the protocol crate's checker, which shares no code
with the engine. That one step is three planned checks in one: the touched paths against the signed pre-root, a
second replay, and the third party's check. If it shows no fault, the damage is ours. So neither a flipped
bit nor a bug in the engine can halt an auditor: at worst it repairs for ever and cosigns nothing.

A repair must not carry an auditor past the batch in question, and a crash must not either. The batch's
number is therefore made durable before the verdict. If the slice can then only be had from later, the
auditor waits for its operator. Without such a mark, an auditor whose next delta is gone everywhere joins
again by itself, after checking the headers in between. Its cosignatures show the new start.

## The accepted header

It is synced before each cosignature. Replacing a file costs two syncs, so it is a ring of sectors instead.
Each entry is there twice: with one copy, a flipped bit in the newest would let the auditor cosign a second
header for that batch. The ring also lets it make its last 100 cosignatures again, so none is stored.

At first the loop waited for each sync before the next replay. That was a wrong guess about disks. With 35
trees folding on one disk, syncs took over 200 ms, replay about 230, and the auditors' backlog grew. Replay
now goes on beside the sync, and one sync covers up to 8 batches. That brought a new case: a torn group can
keep batch N + 2 and lose N + 1, which would never be cosigned. Opening the ring cuts it at such a hole.

## Measured

One run at 10 million entries and 50,000 changes every 500 ms, with the load average between 55 and 90 on 32
cores, before the sync was moved beside the replay:

| | Open | Blind |
|---|---|---|
| Join, with 100 batches to catch up | 11.4 s | 11.0 s |
| Restart after `kill -9` | 3.4 s | 3.2 s |

A profile of an open auditor put about 40% in the hashing lanes, 11% on the background thread, and 2% in the
digests of slices. Its memory was 0.6 GB with 4 compute threads. With 32 it was 1.3 to 1.6 GB, and in the one
process that we looked at, most of that was in huge pages.

## Leaping over old deltas

In a torture run proof servers were catching up half of the time. The machine was overloaded, but part of it was the
design. Segments trail the head by 100 to 700 batches, and each of those was applied as a version of its own, though
only the last 100 can be read. At 20 million entries that rehashes about nine levels of the tree for each change, that
the next batches would rehash again.

Now the batches before the window are merged: the last change to each path, applied once, and checked against the last
batch's signed table. A stride holds 256 MiB of deltas, about 100 batches. If the result differs, the same batches are
replayed singly, which finds the one to blame. The store gained one call, and its folder skips batches that never
existed as versions.

One release build, with `stride_bytes` at 0 and at its default: 20 million entries, 654 batches of 50,000 changes,
segments from 100 to 654 batches old, files in the page cache, four hashing threads. Each ran once, on 16 threads of an AMD EPYC at
a load average of 110 to 400, so the table has processor time, user and system. Wall time was 91 to 224 s, and says
nothing.

| | Each batch | Leaping | Peak memory |
|---|---|---|---|
| Ledger node, restart | 72 s | 46 s | 5.0 to 4.6 GiB |
| Proof server, restart | 73 s | 52 s | 5.0 to 4.6 GiB |
| Proof server, join | 80 s | 60 s | 5.1 to 5.1 GiB |

That is a quarter to a third less, where we had hoped for much more. What stays is building the tree, the 100 versions of
the window, and leaps that each still touch a fifth of the entries. The profile is flat, with hashing at 19% and the
kernel's zeroing of new pages at 10%. In the torture run, at 6 million entries, the window was about half of the replay
(by arithmetic), so most of its gaps were 37 nodes sharing the cores. That run has not been repeated.

| Set aside | Why |
|---|---|
| Merge the deltas into a new segment, and build the tree once | It writes the whole ledger at each start, needs room on the disk, and loses at large sizes, where the deltas are small beside the segments. |
| Apply empty batches and one merged batch, with no change to the store | The versions in between would be wrong, and folding could write one. |
| No window on a ledger node, which proves nothing | Not tried. It needs another way to keep pieces 99 batches behind the head. It is the next thing to do for the gap in roots. |

The first version let a joining auditor leap too. A test that puts a no-op between the pieces of a join failed, rightly: a
merged delta hides what the specification tells an auditor to halt on. Auditors now leap only over batches that they
accepted before. A proof server or ledger node that leaps can miss such a fault, though never a wrong root where it lands.

## Bugs found

| By | Bug |
|---|---|
| A test | A ledger node filled from its peers archived the batches after its oldest piece, but not that piece's own. It could not check that segment, so it could not restart without a peer. |
| The simulator | The fix for that retried a 410 for ever, if the peers pruned that batch during the restore. It now takes later pieces. |
| Reading | A halt was reported before it was durable, so a power cut could undo it. It is now written first, unless the disk takes over 2 s. |
| Reading | A segment does not record its totals' blinder, which an open auditor's evidence needs. It was fetched when needed, and is [now kept](review-findings.md#fixed-after-the-first-release). |

We also removed 13 checks and durable steps, one at a time, to see whether the tests noticed. They missed two:
the check of a node's own segment against the signed table, and the check that the replayed chain runs through
each piece's header. Checksums and the feed client's memory of recent headers had been covering for them. Each
now has a test that fails without it.

## Known limits

- A piece whose totals differ from the signed commitment is refused for ever, but is not evidence, since nobody
  signed the blinder that came with it.
