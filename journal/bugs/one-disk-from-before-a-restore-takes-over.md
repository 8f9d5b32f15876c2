# One disk from before a restore was elected, and stopped the sound nodes

**Found by** a model that tested the operator's tools.

**How it showed** After a restore, one node of three started with its new keys and its old `data/`. It was elected, and the others exited at every start until it was emptied. The tester saw no lost batch: a node stops rather than follow a leader that lacks a committed entry.

**Cause** A restored log began at a high index, but in term 0. Logs are ranked by term first, so the old one passed for the later.

**Fix** It begins in the term that is the roster's edition, which goes up by one a millisecond. The old disk is then an ordinary old disk, and copies a checkpoint. `check` knows a restored folder by its mark instead of its term, and a later `restore` still ranks a log that never ran last.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `one_disk_from_before_a_restore_catches_up_with_the_others`. `a_restore_names_the_log_that_stands_in_the_way_of_the_last_saved_id` relied on the wrong ranking, so it now makes its later log by a later restore, and asserts the same. Its old story needs no help any more: `a_log_from_before_an_earlier_restore_does_not_stand_in_the_way_of_the_last_saved_id`.

**Cost** Terms have 13 digits after a restore. A log that an earlier release restored still began in term 0, so `restore` keeps its refusals to choose between logs.
