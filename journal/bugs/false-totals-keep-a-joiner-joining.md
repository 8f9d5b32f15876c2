# An auditor that joined a ledger with false totals stayed `joining`

**Found by** a model that tested the followers' known issues.

**How it showed** The signed totals hid part of the debt. A new open auditor blamed the relay's piece, and fetched it again for ever.

**Cause** Nothing signs a piece's blinder, so wrong totals could be a bad download.

**Fix** The node takes the blinder from that batch's signed delta. If it is the piece's, and the totals differ in two downloads running, it halts and says which batch and slice.

**Test** `crates/follower/tests/auditor/forgeries.rs`, `false_totals_at_the_batch_that_it_joins_at`.

**Cost** This halt has no evidence file, since no kind of evidence holds a whole slice, so a restart judges afresh. Genesis has no delta, so false totals there still look like a bad download.
