# `restore` stopped reading a disk at its first gap

**Found by** a model that tested the operator's tools.

**How it showed.** A surviving disk had the last two saved batches, and one damaged earlier batch that a relay had too. `restore` said that nobody had the last two.

**Cause.** Each disk's archive was read once, before the relays were asked.

**Fix.** The relays and the disks are read in turn, until neither brings another batch.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`, `a_disk_is_read_again_once_a_relay_has_filled_its_gap`.

**Cost.** Each gap that only a disk can fill takes one `--timeout` of waiting for the relays.
