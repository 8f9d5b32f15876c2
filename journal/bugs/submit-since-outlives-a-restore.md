# A rejected `submit_since` outlived a restore

**Found by** a model that tested the core's known issues (known-core).

**How it showed.** A submit began, `outcome` rejected it, and the ledger was restored. The back end then opened its `Exchange`, and the batch was saved.

**Cause.** Fences die with the disks, and the library saw only a change of key after its opening.

**Fix.** A submit that began before its `Exchange` was opened is not sent, and is `Unknown`.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_submit_that_began_before_its_exchange_was_opened_does_not_cross_a_restore`.

**Cost.** Such a submit is `Unknown` with no restore too. The documentation already said to open first.
