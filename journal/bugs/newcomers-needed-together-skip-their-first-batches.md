# Newcomers that were needed only together skipped their first batches

**Status:** fixed

**Found by** a model that tested the fixes to trust files and auditors.

**How it showed** Three were enrolled, the trial auditor was revoked with `--require 2`, and they started late. The batches in between got no receipt.

**Cause** Only an auditor that was indispensable by itself had [a batch to begin at](needed-newcomer-skips-its-first-batches.md).

**Fix** `enrol` gives every newcomer one, if the ledger runs: the newest batch.

**Test** `what_a_stopped_auditor_has_missed_falls_to_newcomers_and_holds_up_its_revocation` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** A newcomer replays all since its enrolment, and waits for the store if that is over 100 batches.
