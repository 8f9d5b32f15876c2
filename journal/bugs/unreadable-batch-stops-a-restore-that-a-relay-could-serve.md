# An unreadable batch stopped a restore that a relay could serve

**Status:** fixed

**Found by** a model that tested the core.

**How it showed** One bit flipped on MinIO's disk in an unpacked batch, and every ledger node was lost. `restore` exited 1, though the relay had the delta.

**Cause** MinIO reports such damage as an error, and `restore` turned to other sources only for an object that was missing or failed its checksum.

**Fix** It does so for an unreadable one too, and writes the batch under a spare name. The store's listing still counts as a witness, so the history cannot end early. `anchor found --lost` treats an unreadable block likewise.

**Test** `a_relay_makes_up_for_a_stored_batch_that_cannot_be_read` in `crates/rootbook/tests/operations/restore_faults.rs`.
