# What a backup keeps

## The problem

A backup keeps more than its store after a shorter retention or an `unpin`. That was a policy and three kinds of note, which copying, sweeping, verifying and restoring each combined in their own way.
Testers showed a dozen faults from it, most of them losses.

## One description

`Notes` alone decides whether anything may be removed. `Holdings` turns the notes into two policies, the newest and the spared, and both `--verify` and `restore` read just those.

| Note | Says | Removed by |
|---|---|---|
| `swept/EDITION-BATCH` | All that this edition keeps is still there. The newest counts. | The next sweep |
| `spared/EDITION-BATCH` | A later edition let batches go early, so nothing is removed. | `--drop-older` |
| `unpinned/BATCH` | This batch stays, and a restore pins it again. | `--drop-older` |
| `unpinned/BATCH-UNTIL-FOR` or `-endless` | A restore gives this pin its later date back. | `--drop-older` |
| `owed/NAME` | The store could not give it. While a snapshot or block is owed, nothing is removed. | Nobody: it counts only while the object is absent and kept |

A run reads the backup's edition, then the store's, writes its notes, copies, writes the editions, reads all notes again, and sweeps by the edition that it brought. An old edition removes too little and never too much, so a run may be paused anywhere.
`--drop-older` overrules only the notes that stood when it began. A backup with no `swept/` note starts from its oldest `spared/` one, so earlier backups open as they are.

| Set aside | Why |
|---|---|
| A lease, so that runs cannot overlap | It does not stop a run that is paused. |
| No `swept/` note | A paused run can spare an edition that another has rightly swept past. A restore would then start from a snapshot that is gone. |
| Only `swept/`, judged afresh against each new edition | The batches that a mistake took grow old, and would then go with nobody's word. |
| One merged policy | Past the noted edition, the spared runs rest on batches' own objects. Runs over eight days apart would end it early, and hide the newest history. |

## What a restore takes

A restore once put the backup's runs in place of the store's, or gave up. Six losses had that one cause. It now keeps each stretch of the deltas that either has, from the first sound snapshot in it. The store's own runs are never cut.

A block is named by its first batch alone, so at a seam neither side's blocks fit. The restore first gives each batch there its own object, which is the same under any policy. It then removes the misfits, packs anew, and writes one edition. So the store's old policy holds wherever it is killed.
A run's first blocks may have deltas from before its base, and those count too. Otherwise a block in use would have to shrink, and a kill would leave it short under the old policy.

| Set aside | Why |
|---|---|
| Giving up the store's earlier batches | It [deleted the only copy](bugs/restore-deletes-the-stores-older-history.md). |
| Putting the backup's runs side by side with the store's | Nothing is packed again, but no statement could cross the seam. |
| Leaving all that follows the backup to be merged again | That needs own objects, which last eight days. |
| Reading the store's older objects first, to mend them from the backup | It would read the whole history while the ledger is down. They are compared by name, and [read once the nodes may start](bugs/restore-leaves-a-damaged-pin-in-the-store.md). |

## What verifying calls a fault

Damaged bytes always are. An absent object is only a warning if others have the same history, since a killed run leaves such holes on purpose: writing own objects first would make the copy seem to reach past a hole.
An owed object fails both `backup` and `--verify`, which then says how far the backup can still restore.

## What the random test found

`crates/archive/tests/history/holdings.rs` draws pins, retentions, moves, and paused or killed runs, and then restores into the old store and a refilled one. Beyond the known faults, it found these:

- A killed run left batches past a gap under the old policy, and the search for the newest batch jumped the gap. The first fix wrote the policy before the batches' own objects, but a restore needs those to make blocks again. The snapshot past the gap now goes first, and tells a reader to list.
- A floor inside a large block [kept the backup out](bugs/floor-in-a-large-block-keeps-a-fresh-backup-out.md).
- A restore did not undo a shorter retention that was still in force, unless the backup had run since.
