# A node that had halted on an old disk overwrote the newer disks

**Found by** a model that tested the core.

**How it showed** All nodes started on snapshots and halted. Two got their newer disks back, copied the third's log over their own, and halted too.

**Cause** The old disks had logged a later term before they halted, and recovery takes the log with the highest term.

**Fix** A node that a header has halted reports its log as ending at genesis. It also gives that header to a peer's rollback check, in place of refusing it, so a newer disk goes on and an old one halts.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `two_newer_disks_go_on_while_the_third_node_is_still_halted_on_an_old_one`.
