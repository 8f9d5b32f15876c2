# A proof server calls an old root fresh on the word of replaced machines

**Found by** a model that tested changes of members (`members`).

**How it showed.** Two ledger nodes were moved while a proof server was paused. It then asked their old machines, and answered `"stale": false` ten batches behind.

**Cause.** The old machines never got the new roster, so they ran on and answered from their frozen logs.

**Fix.** [They are told, and exit](moved-machine-lets-an-old-disk-vote.md).

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_moved_machine_stops_even_if_it_was_paused_and_cannot_start_again`.
