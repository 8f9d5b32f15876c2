# A quick `certificates retire` shuts the monitor out

**Found by** a model that tested the operator's tools (`operator`).

**How it showed.** When `use` and `retire` fell between two of its looks at its files, the monitor kept its retired key, and showed every node down.

**Cause.** A change of key with no overlap was taken for a restore or a move.

**Fix.** Neither replaces the key of the monitor or the backup, so those take up any key of theirs that the roster lists.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_monitor_that_slept_through_the_overlap_takes_up_its_new_key`.
