# A ledger node saves batches on copied files that nobody synced

**Found by** a model that tested the operator's tools.

**How it showed.** The nodes' folders were copied to their machines as the guide says, and batches were saved. A power cut within 30 s left every copied file empty on every node.

**Cause.** Neither `rsync` nor `cp` syncs, and a node took the files that it found for durable.

**Fix.** A ledger node or worker syncs the file systems of its folder and its data at each start. The guide also runs `sync`, for the other roles, whose disks no promise rests on.
The unit now waits for `data/` to be mounted, which the tester noticed by reading. That was not run under systemd.

**Cost.** A start waits until whatever else was unwritten on those file systems is on disk.

**Test.** `crates/rootbook/tests/commands/restarts.rs`: `a_ledger_node_syncs_the_files_that_it_was_given_before_it_listens`. The tester's script cuts the power on ext4.
