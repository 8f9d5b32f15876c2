# A ledger node's first sync passed over copied files

**Found by** a model that read the fix for [copied data](copied-data-is-never-synced.md).

**How it showed** On ext4, with one stray file whose `ctime` was in 2040, a node that had just been copied listened without syncing any segment. With 2020 it synced all four. It also passed over a segment that it could not open. Both were seen with strace, and no power was cut.

**Cause** It synced what had changed within ten minutes of the newest file, wherever that time lay. A file that could not be opened was taken for damage, though the fault may pass.

**Fix** The ten minutes end no later than now. If a recent file or folder cannot be opened, the node syncs the file system that holds it.

**Failed attempt** It first synced every file system. A model that reviewed that showed that root's `lost+found` on a new volume was enough, so a dead network mount could have held up a start.

**Test** `crates/admin/src/node/copied.rs`: `a_time_in_the_future_hides_no_file_that_was_just_copied`. `crates/rootbook/tests/commands/restarts.rs`: `a_ledger_node_syncs_its_file_system_if_it_cannot_open_a_file_that_it_was_given`.

**Cost** Such a start waits for other programs' writes to that file system too. On a clock that is far behind, a start syncs every file that is dated later.

**Limits** A file whose times cannot be read is still left to repair. A clock that jumps forward by over ten minutes just after the copy, followed by a write in the folder, still hides the copy. The guide's `sync` covers both.
