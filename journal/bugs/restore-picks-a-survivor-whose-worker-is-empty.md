# `restore` hands the ledger to a survivor whose worker has an empty disk

**Status:** open

**Found by** a model that tested the core.

**How it shows** It gives up the other nodes, waits 120 s and exits 1. No batch is taken, and nothing is lost.

**Cause** `lacks_a_worker` in `crates/admin/src/members/can_stop.rs` counts only a worker that is down, and a worker takes no piece from the store.

**Test** `testing/known/operator/restore-picks-a-survivor-whose-worker-is-empty.py`, expected to fail.
