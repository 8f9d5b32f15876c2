# Leads that were not followed up

None of these has a script on real processes, so none is among [the known issues](../docs/known-issues.md). Models noted them while they tested or fixed other bugs.

Six leads that could lose data or answer wrongly were followed up after `2124f31e`, and all showed. [The bad sector](bugs/can-stop-gives-up-unread-headers-at-once.md), [the halted proof server](bugs/halted-proof-server-serves-the-wrong-batch.md) and `spool add --replace` are fixed, and the rest are known issues.

| Lead on availability | Ground |
|---|---|
| After every ledger disk was rolled back, a node that was being removed halted while four went on. | Seed 380 with `--members`, at `faa4ae0a`. Whether the halt is right is not known. |
| A thief's evidence of a bad slice or bad assets may halt an auditor, and the Rust one even past the handover. | Read in the code. |
| After `dismiss` of a relay that remembers a lost rejection, the next restart waits for it again. | Seen once. |
| Two writers that race with the same ticket and rows can get `after_rejected` behind a saved batch. The batch is truly not saved. | Seen about 35 times in a run with 25 failovers, of which four were read. |
| With a full worker, the first refusal still says "there is no leader yet". | Seen once. |
| `a_restore_that_is_killed_at_any_rename_on_a_surviving_disk_keeps_as_much_when_run_again` once had `restore` exit 1 before it changed anything. | Seen once, while other clusters used the same ports. |
| A relay's own damaged evidence is not mended from the same bytes under another member's name. | Seen once. |
| Batches stalled for 3.5 s with no fault. | Seen in [one timed run](cost-of-the-fixes.md). |
| One bad sector makes a node repair the readable headers after it again and again. | Seen in logs. |

## Around the anchor

- `up` can print `ready` before any node has read a damaged anchor.
- `init --store c/offline` is accepted.
- A proxy that drops the signed condition is blamed on the region or endpoint, and a wrong session token on rights.
- A node that `anchor found --lost` gave a new anchor could rejoin peers that still run on the old one, and release their seals without a slot. Only read, not run.
- A moved anchor knows only its predecessor's newest batch, so two anchored batches that nobody signed could block a restore after a move. Only read.
- `restore --last-saved-id` does not remark on an anchor that has later batches.

## Around the store

These were read in the code, and not run.

- A backup copies the policy and sweeps by it, so a mistaken `retention --keep` reaches a backup that follows within seconds. Only a bucket's lock or versions would undo it.
- A roster or trust file that a store loses by being put back is written again only when a ledger node restarts, and then only the one in force.
- A hold on a batch that later falls into a gap has no snapshot. It would get 503 and stop the floor there, until it is unpinned.
- A held batch that only a later batch's cosignatures vouch for loses them when the floor passes that one.
- If a store is put back between a keeper's last check and its proposal, and another task has noticed first, the policy could say that a block is merged which the store lacks.
- A ledger node answers 410 for an old header that it has yet to copy from the store, as after a restore.
- A store that is emptied just before an edition is written has a policy and no snapshot at its floor, and cannot be refilled. Removing `forever/policy/` should help.

## Behind the changed checks

A model [read these](readings/changed-checks.md), and ran none. In the product:

- The queue for the store is limited only in bytes (`why_full`), and each delta in it takes an inode. With small batches and the store away or slow, it can take the inodes that the log needs. Roots would then stop before `max_unstored_bytes`, against promise 6.
- `backup` succeeds without a redundant object that the store lacks just then, and warns only of a damaged one. `backup --verify` then says that the copy "cannot be used", though it has every batch's changes.

In the checks:

- The simulator's `was_passed_over` matches only the first fault that `--verify` names, against any object ever wounded. It then forgives the other faults too, and nothing checks the newest root or the promised batch. It could match each fault, and call `check_newest`.
- An auditor stays in the simulator's `overtaken` for good. It should owe every batch from where it last started afresh.
- The checker's `was_restored_during` counts a restore that was refused.
- Nothing cuts the power under a backup to a folder, between its new objects, its policy and its sweep.
