# An auditor that a new demand needed, and that started late, left batches without receipts

**Status:** fixed

**Found by** a model that read the code. One that tested the operator's tools then showed it on real processes, with the `--require 2` that `enrol` advises.

**How it showed** In a test, such a newcomer cosigned nothing before the pieces that it was offered.

**Cause** Only a successor had a batch to begin at.

**Fix** When a higher demand or a revocation makes an auditor indispensable, it gets the group `needed-from-batch-N`, and joins as a successor does. `from-batch-N` would not do: verifiers count by it, `revoke` may raise it, and its 0 means no duty. A newcomer that is needed years after a revocation now begins there, and no longer replays those years.

A founder that started late had the same fault, so `init` gives the group too: `a_founder_that_receipts_need_cosigns_every_batch_however_late_it_first_starts`.

**Test** `a_newcomer_that_starts_late_joins_where_receipts_began_to_need_it` in `crates/follower/tests/auditor/skipping.rs`, and `a_demand_is_not_raised_past_the_auditors_that_count_for_the_newest_batch` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** With an empty disk, such an auditor cannot join while the store is away.
