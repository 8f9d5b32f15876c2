# Two tests expected one of two right outcomes

**Found by** runs on a busy machine, and traced by a model that tested the fixes to the rollback check.

**How it showed** `a_ledger_node_that_was_added_since_the_snapshot_…` in `crates/rootbook/tests/operations/rollback.rs` failed 4 runs of 7, since nobody halted. `a_generator_of_proofs_alone_catches_a_short_window_…` in `crates/rootbook/tests/bench.rs` failed 1 of 25, with no wrong answer.

**Cause** Old nodes that are offered the roster before they recover copy the added node's log, so they lose nothing and need not halt. And a proof server rightly says 503, not 410, unless its last round of questions about pins reached every other, so the second test raced that round.

**Fix** The first accepts a halt or the added node's root, and then checks that no second header is signed. The second waits for a whole round before it kills the other server, and puts off the next.
