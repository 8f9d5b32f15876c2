# After a mend, `stream` called a sound batch rejected

**Found by** a model that tested the exchange's tools.

**How it showed** Started again at once after exit 1, it had a later batch rejected as `fenced`.

**Cause** It exited with closes undecided, whose fences came after the next run's tickets.

**Fix** It awaits those, for up to 10 s, before it prints the rejection.

**Test** `crates/rootbook/tests/commands/stream.rs`, `the_batches_behind_a_rejected_one_are_decided_before_it_ends`.

**Cost** A rejection is printed a few commits later.
