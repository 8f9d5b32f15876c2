# A ledger node saves batches on copied files that nobody synced

**Found by** a model that tested the operator's tools.

**How it showed.** The nodes' folders were copied to their machines as the guide says, and batches were saved. A power cut within 30 s left every copied file empty on every node.

**Cause.** Neither `rsync` nor `cp` syncs, and a node took the files that it found for durable.

**Fix.** At each start, a ledger node or worker syncs every file and folder of its own that changed within ten minutes of the newest. The guide also runs `sync`, for the other roles, whose disks no promise rests on,
and for a kernel that is set to hold writes for longer.
The unit now waits for `data/` to be mounted, which the tester noticed by reading. That was not run under systemd.

**Failed attempt.** One `syncfs` at each start also waited for other programs' writes. A model that reviewed it saw ledger nodes stay down for over a minute beside compilers.

**Cost.** A start reads the times of all the node's files, and under the brief's load syncs over a thousand. That was not timed with a full archive.

**Test.** `crates/rootbook/tests/commands/restarts.rs`: `a_ledger_node_syncs_the_files_that_it_was_given_before_it_listens`. The tester's script cuts the power on ext4.
