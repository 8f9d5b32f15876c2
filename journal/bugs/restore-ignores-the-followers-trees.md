# `restore` gives up saved batches whose every entry a proof server and an auditor still hold

**Status:** open for an auditor's tree and a proof server that is killed with the ledger, and otherwise fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** Several faults: the store is away, and then the ledger nodes and relays are lost. The exchange used plain `stream`, and kept no rows.

**How it shows** "no relay gives the delta of batch 4". The manual's remedy is a new ledger, with new links for every user. The proof server goes on proving batch 8.

**Cause** `crates/admin/src/backup/chain.rs` takes deltas only from the store, relays, ledger disks and files.

**Fix** A proof server keeps its latest 100 versions, and a delta has no record that changes nothing. So two versions give the very delta between them, once `restore` adds the blinder from the secret, and the signed table checks it. `restore` asks the proof servers last, and an outage of under 100 batches then loses nothing.

After a longer outage, the batches between the store's last and the trees' first are on no disk. `--accept-gap` then writes a snapshot of the oldest version, and begins a new run there. It is never done unasked, since the exchange's files or a relay that returns would keep that history. The gap's headers come from a relay, `--headers`, or an auditor's `data/headers`, and must link both ends.

**Options** A gap in every case, as first proposed, cannot end at the newest batch: a ledger node's archive needs that batch's delta. Going on without the gap's headers would leave the ledger unable to say which ids were saved.

**A restarted server** at first gave nothing, since a start rebuilds its tree from the lost deltas. Its caches would not do: small slices have none, and none has the signed tables. A proof server now writes its latest batches to `data/last-batches/` when it stops, and when no batch has come for 2 s, which is how a lost ledger looks to it. Writing every batch would have cost about 5 MB/s at full load, by arithmetic. A batch's records now come from the overlay, and not from reading two whole versions.

**A regression** The overlay was at first taken for the delta. But a busy entry's bucket is written there again whole, so the restore refused such batches, even from a running server. A model that tested the fix found that, before any release. Records of such a bucket are now held against the version before: `a_batchs_changes_are_just_those_that_it_made` in `crates/store/tests/engine/versions.rs`.

**Left** A server that is killed within 2 s of the ledger's loss, as by one power cut, has not saved the last batches. One that has restarted cannot give the entries for `--accept-gap`. An open auditor cannot be called, and its segments are of different batches, so its tree is not used.

**Cost** Up to about 320 MiB of a proof server's disk, while 1 GiB stays free, and up to 5 s of its stop. A ledger with pauses of over 2 s has each batch written and synced there, in the background. Nothing was timed at full size.

**Tests** `crates/rootbook/tests/operations/from_trees.rs`. Five older tests expected a refusal beside a proof server that had the batch. They keep their assertions, and that server now lacks it.

**Test of what is left** `testing/known/admitted/restore-ignores-an-auditors-tree.py`, expected to fail.
