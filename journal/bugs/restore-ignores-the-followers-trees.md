# `restore` gives up saved batches whose every entry a proof server and an auditor still hold

**Status:** fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** Several faults: the store is away, and then the ledger nodes and relays are lost. The exchange used plain `stream`, and kept no rows.

**How it shows** "no relay gives the delta of batch 4". The manual's remedy is a new ledger, with new links for every user. The proof server goes on proving batch 8.

**Cause** `crates/admin/src/backup/chain.rs` takes deltas only from the store, relays, ledger disks and files.

**Fix** A proof server keeps its latest 100 versions, and a delta has no record that changes nothing. So two versions give the very delta between them, once `restore` adds the blinder from the secret, and the signed table checks it. `restore` asks the proof servers last, and an outage of under 100 batches then loses nothing.

After a longer outage, the batches between the store's last and the trees' first are on no disk. `--accept-gap` then writes a snapshot of the oldest version, and begins a new run there. It is never done unasked, since the exchange's files or a relay that returns would keep that history. The gap's headers come from a relay, `--headers`, or an auditor's `data/headers`, and must link both ends.

**Options** A gap in every case, as first proposed, cannot end at the newest batch: a ledger node's archive needs that batch's delta. Going on without the gap's headers would leave the ledger unable to say which ids were saved.

**Left** The proof server must still run, since a restart needs the lost deltas. An open auditor cannot be called, and its segments are of different batches, so its tree is not used.

**Cost** Each such batch reads every entry twice on the proof servers. That was not timed at full size.

**Tests** `crates/rootbook/tests/operations/from_trees.rs`. Five older tests expected a refusal beside a proof server that had the batch. They keep their assertions, and that server now lacks it.
