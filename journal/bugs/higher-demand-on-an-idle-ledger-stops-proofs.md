# A higher demand after a replacement left the newest batch with too few auditors

**Status:** fixed

**Found by** a model that read the fixes.

**How it showed** The only auditor was replaced, and `enrol --require 2` exited 0 before the next batch. Only one auditor counted for the newest.

**Cause** The command counted the auditors that serve, and both of those began at the next batch.

**Fix** It changes nothing, and asks for a batch first, as `signing-key retire` does. A revocation goes ahead, and so does setting up a ledger that has no batch yet.

**Test** `a_demand_is_not_raised_past_the_auditors_that_count_for_the_newest_batch` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** One batch, which may be empty.
