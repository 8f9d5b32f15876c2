# Killed commands left hidden drafts for good

**Found by** two models, which tested the operator's tools (tools3) and power cuts.

**How it showed.** `.tmp*` files stayed in `issuer/`, `offline/`, nodes' folders and the spool. They can hold keys or accounts. So could those beside an `--out` file.

**Cause.** Only its own writer ever removed a draft.

**Fix.** Drafts are named `.rootbook-draft-*`, and their writer holds a lock on them. Those with no lock go at the next write in that folder, or in a spool when a submitter starts.

**Test.** `the_draft_of_a_command_that_was_killed_goes_with_the_next_run` in `crates/rootbook/tests/operations/unfinished.rs`, and `the_draft_of_a_writer_that_was_killed_goes_when_a_submitter_starts` in `crates/rootbook/tests/commands/spool_faults.rs`.

**Cost.** Each write of a small file lists its folder. `.tmp*` files of earlier releases stay, since other programs use such names too.
