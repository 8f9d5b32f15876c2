# Leaves and last batches, tested on real processes

A model that wrote none of the code tried to break [the auditors' leaves](../leaves.md) and `data/last-batches/`. It used a debug build of the work that became `d6713913`,
on loopback, with four slices. No auditor halted, showed another root or failed to get level. `restore` had four faults.

## Faults

| Fault | Steps | Now |
|---|---|---|
| With a new anchor, `restore` gives up batches that lie in the cluster folder | Save 4 to 8 while the store is away. Lose every machine and the anchor, and copy an auditor's `last-batches` in. After `anchor found --lost`, `restore --absent` exits 0 at batch 3, and mentions none of them. The help for `--absent` does warn of a fork. `take_from_trees` stops at the newest batch that a witness or the anchor knows. | Fixed: where the anchor is too new to know every batch, the newest signed header in each `last-batches` counts as a witness's. That first fix passed over a newest file with a bad bit, as a second model showed, so a damaged one now counts by its name |
| A drill does not ask the followers | With a running proof server that has the unstored batches, it says that a restore would need a disk or the files. `restore` then needs neither. | Fixed: it takes their deltas as `restore` does |
| One bad bit in a header hid another follower's sound copy | Copy in two followers' folders, and flip a bit in the header in the proof server's file. `restore` asked for the submitted files. | Changed in `94f5d3c7`, which was not run here |
| Files of a history that was given up hid the right ones | Give up 4 to 8, save another 4 to 6, and lose the ledger again. With the old files in the proof server's folder and the new in the auditor's, it said `the anchor has another header for batch 6`. Without the old ones it was right. | The same. By reading, only the last 256 batches are compared with the anchor, so an older rival would still cause that refusal |

## Leaves

Each cluster began under `76499c28`, and one blind auditor stayed on it. Two open and three blind ones ran the new build, with `leaves_from_entries` at 0, 1 or about a slice's size.
After each step all had to be ready at one batch and root. Amounts ranged from one unit to 2¹¹² units, with many around 2⁶² and 2⁶⁴. The open auditors' totals were compared with the test's own books after most rows below.

| Trial | Seen |
|---|---|
| 37 kills at random moments, and 68 with `fold_cycle_changes = 500`, which merges every few batches | Level. Whether a kill fell inside a merge was not recorded. |
| A log with a bad bit, a bad head, cut, zeroed, lost or replaced by another slice's. A segment with a bad bit, or lost. Each while stopped and while running, at both rates of merging | Level |
| `check` on a stopped auditor | It names a damaged or missing segment. It says `No damage` of a damaged log, as designed. |
| A log removed under a running auditor | It warns `cannot compact: changes pile up in memory`, and goes on. The next merge mends it. |
| A disk with 6 MB free, then full, with growth and a restart while full, then freed | Level |
| `memory_mib` of 64, 16, 8, 2, 1 and 256, while growing to 270,000 entries | Level. Slices went to the other engine and came back. |
| Growth to five times the size, deletes down to nothing, a restart while empty, and all entries deleted in one batch | Level |
| Back to `76499c28` and forward again, three times | Level |
| `conform --live`, with every slice as leaves | 107 cases passed, and `explain` upheld all the evidence |

## Last batches

The store was MinIO, and the anchor etcd.

| Trial | Seen |
|---|---|
| The store away for 257 batches, then all ledger nodes and the relay lost | The same root from a running proof server, and in another run from an auditor's folder alone. The ledger went on. Just after the start, the proof of a restored batch lacked its cosignature, and had it about 10 s later. |
| Everything killed just after batch 40, and the proof server started again | Restored to batch 40. The auditor's folder then ended at 29. |
| Two key ranges, with only one range's folder | A clear refusal |
| Two key ranges, with bad bits in lengths and records, and cut files, spread over four folders | The same root |
| Bad bits past the header, in ten files of one follower | Restored from the other |
| Only the files of a history that was given up | Refused |
| 1,900 more batches, at about 25 a second | 134 to 390 files, with no upward trend |

## Not tried

Slices of the default 16,384 entries under faults, 64 slices, power cuts, paths that collide, any load, and `last-batches` at its limits of bytes or on a full disk.
