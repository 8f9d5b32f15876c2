# `restore` finds a batch missing only after it has given up the others

**Status:** open. No fix has been tried.

**Found by** a model that fixed a related stall. A model that tested that fix wrote the script.

**How it shows** Most ledger nodes are lost, and the survivor is behind. A batch that it lacks is gone from both its object and its block. `restore` takes the others off the roster, and then fails with `cannot go on yet`. The restore that it advises fails too, and asks for a backup, since the store's entries rest on that batch. A relay and a proof server were level and running all along.

**Cause** `require_heir_can_catch_up` in `crates/admin/src/backup/restore/succession.rs` asks only the policy, and `stored_batches` in `crates/ledger/src/succession.rs` only the store.

**Test** `testing/known/operator/batch-lost-twice-is-found-after-the-others-are-given-up.py`, expected to fail.
