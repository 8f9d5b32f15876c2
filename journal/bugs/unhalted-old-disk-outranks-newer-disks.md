# An old disk that no witness had halted outranked newer disks

**Found by** a model that read the code of recovery.

**How it showed** In a test of the crate, all nodes started on snapshots, elected a leader, and waited for a relay. Two got their newer disks back, and could not go on while the third ran.

**Cause** Recovery copies the log with the highest term, and the old disks had gained a term by their election. [The earlier fix](halted-old-disk-outranks-newer-disks.md) covered only a node that had halted.

**Fix** A node shows its archive's newest header when it copies a log. The newest log has every committed seal unless most disks are old, so a holder that lacks that batch refuses and halts. Its log then ranks last.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `newer_disks_outrank_an_old_one_that_no_witness_has_halted`.
