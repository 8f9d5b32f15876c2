# An empty auditor that asks a lagging relay skips the batches that it owes

**Status:** fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** An empty auditor that asks a lagging relay skips the batches that it owes, which get no receipt.

**Cause** It took the head from one relay and its gaps from another. A relay tells of no gap past its own head, so none seemed to reach the end, and the auditor passed for level.

**Fix** The Rust and TypeScript auditors take both from the same server, as Python's did.

**Test** `a_server_that_is_behind_does_not_make_an_auditor_pass_for_level` in `crates/follower/tests/auditor/skipping.rs`.
