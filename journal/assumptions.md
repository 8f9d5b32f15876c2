# Assumptions and defaults

A second reading, after [the first](review-findings.md). It held the code against what its libraries and the operating
system really do, reread each warning in the manual as a possible fault, and went through what came after the first
release. Each bug had a failing test before its fix, most of them on real processes.

## Forks

Both need every ledger disk to be old, the relays down, and an exchange with no header to show: the very case for which
[the wait for a witness](backup.md#rolled-back-disks) exists. In each, id 9 was saved as a second batch 2.

| Bug | Fix |
|---|---|
| `backup` read the old disks' newest header and showed it back, which passed for the exchange's word. It runs every hour. | The exchange is a witness only in the calls with which it submits or asks for an outcome. |
| A node with an empty disk knew of no relay that had followed, so it waited for nobody, and then vouched for its peers. | It first asks whether its peers know of one. Marking only emptied disks was tried first, but a copy from before the first relay forgets as much. |

## Wrong answers

| Bug | Fix |
|---|---|
| `spool add --decimal-mark comma` read `1.250` as 1,250, and the submitter saved 1.25. The manual had a warning. | The mark is in the file's name, and the submitter has no such flag. Rewriting the file would have changed the line numbers in rejections. |
| A revoked open auditor's key could endorse any totals for any batch up to its last. A cosignature is safe under that rule only because the ledger must sign too. | A revoked key's endorsements do not count. Honest ones go with them, as [a stolen key's certificates](stolen-keys.md) do. |
| `--at`, `--id` and the default batch took the first relay's newest header for the ledger's. With that relay cut off, `totals --at` added up an earlier batch and exited 0. | Every node is asked. If no header is later than the time, it waits 2 s for one in flight, and refuses unless some node is in touch with the ledger. |

## Losses

| Bug | Fix |
|---|---|
| The spool passed over every id up to genesis's, for ever. A writer whose ids began again had each batch put away unsent, with no `STOPPED`. | Only until the first batch is saved. The submitter asks before it sends, since a pipeline saves later batches before it hears about earlier ones. |
| With both copies of `orders` missing, a proof server deleted every ordered pin at its next start. Only damaged copies were taken for lost. | The first start saves an empty list, so a missing one is known to be lost. |
| A server that was down while a pin was extended deleted its slices at the start, before it asked the others. With key ranges they were the only copy. | Nothing expires until it has asked once. Waiting for every answer would let one dead server fill all the disks. |
| Lowering `keep_ms` shortened promises that `/v1/pins` had already made. | A promise only grows. |
| `--out` replaced a pipe or a device, in `rebuild` and `totals`, and a link in every command. None synced the folder, nor did a new spool sync its parent. | One writer for all of them. The syncs have no test. |

## Leaks and bounds

| Bug | Fix |
|---|---|
| A spool, which names accounts, was readable by every user of the machine. | Owner and group only. |
| `saved/` grew until the disk was full, and then no batch could be spooled. | It takes no more than is left free, as the archive does. |
| The public port took 16,384 connections whatever the limit on open files. Under a low one, idle users left the server unable to accept a member. | It keeps 2,048 files back, or three quarters of a small limit. |

## Suspicions that did not hold

- **A restarted proof server as a false witness.** It keeps its accepted headers on disk. In the test it halted the
  rolled-back ledger, as it should.

The rest were settled by reading.

- **Zeros from the `SIGBUS` guard reaching a root.** A bucket is copied first and checked after, and a page that has
  turned to zeros stays so. Whole blocks are read through the file, not the map.
- **A backup or a salvage pruning what it reads.** Its archive keeps no bytes by setting, but prunes nothing until it is
  given a floor, and only the working copy gets one.
- **Second keys outliving a restore.** A member whose key is replaced loses its second one.
- **A resumed TLS session outliving a revocation.** Neither port issues tickets.
- **A lease behind openraft's read barrier.** Lease and relaxed reads are off by default, and the barrier asks for a round
  of heartbeats.
- **A caller holding hyper for ever.** Its header time-out is given a timer, and a stalled write, which it does not
  time, is timed below it.
- **A blind auditor reading a pin.** It gets the catalog, whose sizes follow from the public counts, and no more.
- **The public port causing unbounded reads.** Pinned proofs take one disk thread, behind their own gate.
- **A leap hiding a bad batch from an auditor.** It leaps only over batches that it has accepted.

## What is left

- An emptied relay or proof server still shows the old disks their own header.
- `restore` reads a surviving disk's archive, not its log, which may be a moment ahead.
- `backup --verify` and `restore` open a backup for writing, so one on read-only media must be copied first.
- In a file with tabs or bars whose every amount reads both ways, such as `1.250`, the mark is taken to be the point. That
  rule is released, and refusing would stop files that are right.
- `pin --keep` replaces a longer order with a shorter one. It prints the new end, and there is no other way to shorten one.
