# Commands call a batch gone that a restore has brought back

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it shows** `restore BACKUP` undoes a mistaken retention, with the relay left running. Every node is `ready`, and `retention` says that the history starts at 0. For about 4 s more, `totals` and `rebuild` say that batch 20 is no longer kept.

**Cause** A command begins with the last edition of the policy that a relay knew, which saves it a search. `crates/history` said "gone" by that edition, in three places. That was sound until a restore could bring batches back.

**Fix** All three go through `Past::run_through`. An old edition may say "kept", and only the store's newest may say "gone".

**Test** `a_batch_that_a_restore_has_brought_back_is_not_called_gone_by_an_older_policy` in `crates/history/tests/past/statements.rs`.

**Cost** A refusal takes one more search for the newest edition. A kept batch takes no more reads.
