# Once uploads take over a second, they go one at a time for good

**Status:** fixed

**Found by** a model that tested the core. It came with [the fix for a shared line](queue-for-the-store-never-drains.md).

**How it showed** After a quick start each upload took 1.2 s, on a line with no limit. At two batches a second, 68 were unstored after a minute.

**Cause** `crates/ledger/src/storing/turns.rs` took any upload that was over twice as slow as the quickest ever for a sign of a crowded line, even one that had run alone.

**Fix** An upload that runs alone sets the measure anew.

**Test** `crates/ledger/tests/cluster/forgetful_store.rs`: `uploads_keep_up_with_a_store_that_has_become_slower_to_answer`.
