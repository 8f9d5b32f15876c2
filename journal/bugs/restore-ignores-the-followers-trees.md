# `restore` gives up saved batches whose every entry a proof server and an auditor still hold

**Status:** fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** Several faults: the store is away, and then the ledger nodes and relays are lost. The exchange used plain `stream`, and kept no rows.

**How it shows** "no relay gives the delta of batch 4". The manual's remedy is a new ledger, with new links for every user. The proof server goes on proving batch 8.

**Cause** `crates/admin/src/backup/chain.rs` takes deltas only from the store, relays, ledger disks and files.

**Fix** A proof server keeps its latest 100 versions, and a delta has no record that changes nothing. So two versions give the very delta between them, once `restore` adds the blinder from the secret, and the signed table checks it. `restore` asks the proof servers last, and an outage of under 100 batches then loses nothing.

After a longer outage, the batches between the store's last and the trees' first are on no disk. `--accept-gap` then writes a snapshot of the oldest version, and begins a new run there. It is never done unasked, since the exchange's files or a relay that returns would keep that history. The gap's headers come from a relay, `--headers`, or an auditor's `data/headers`, and must link both ends.

**Options** A gap in every case, as first proposed, cannot end at the newest batch: a ledger node's archive needs that batch's delta. Going on without the gap's headers would leave the ledger unable to say which ids were saved.

**A restarted server** at first gave nothing, since a start rebuilds its tree from the lost deltas. Its caches would not do: small slices have none, and none has the signed tables. A proof server now writes its latest batches to `data/last-batches/` when it stops, and when no batch has come for 2 s, which is how a lost ledger looks to it. Writing every batch would have cost about 5 MB/s at full load, by arithmetic. A batch's records now come from the overlay, and not from reading two whole versions.

**A regression** The overlay was at first taken for the delta. But a busy entry's bucket is written there again whole, so the restore refused such batches, even from a running server. A model that tested the fix found that, before any release. Records of such a bucket are now held against the version before: `a_batchs_changes_are_just_those_that_it_made` in `crates/store/tests/engine/versions.rs`.

**An auditor, and a server that is killed with the ledger** still gave nothing. Now a proof server and an open auditor write each batch to `data/last-batches/` just after they accept it, and keep it until the store has it in a block. `restore` reads that folder wherever a follower's folder is in the cluster's, so nobody need call an auditor. An outage of the store of over 100 batches then leaves no gap either.

| Option | Outcome |
|---|---|
| Read the auditor's segments | They are of different batches, and the deltas between were only in memory. |
| Read the logs of its leaves | Small slices have none, a merge takes the last batches, and no signed table is there. |
| Write only after 2 s of quiet, as before | It misses a kill, and an auditor keeps no old versions to write from. |
| Write what the tree says has changed | An auditor holds two versions, so a burst outruns the writer. |
| **Write the delta that was replayed** | Chosen. It is the same for either engine. Replay already makes the plain form of a short slice, to check its digest. |

**Left** The write follows the acceptance, so a follower that is killed between the two lacks that batch. A disk that is 256 MiB behind, or has no room, leaves batches out. A batch that a node replays while it joins or repairs is not written. In each case `restore` needs the submitted file, as it does when no follower had the batch at all.

**Cost** 50 bytes written for each change, and two syncs for each batch, on proof servers and open auditors. That is by arithmetic, and was not timed. The folder takes up to 320 MiB while the store keeps up with the brief's load, and never over a quarter of the disk's room.

**Tests** `crates/rootbook/tests/operations/from_trees.rs`. Older tests expected a refusal, or a gap, beside a follower that had the batch. They keep their assertions, and that follower now lacks it.
