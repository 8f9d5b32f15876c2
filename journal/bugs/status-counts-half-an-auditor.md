# The status page counted an auditor of the first slices as a whole one

**Found by** a model that tested the fixes to the outside auditors and the pages.

**How it showed:** Two cosigners were demanded, and one whole auditor ran with one for slices 0-1 of 4. No receipt could be made, yet `can_cosign` was true.

**Cause:** The monitor guessed the number of slices from the auditors' ranges.

**Fix:** Feed servers give `slice_bits` in `/v1/recent`, and the monitor goes by that.

**Test:** `crates/rootbook/tests/commands/monitoring.rs`, `an_auditor_of_the_first_slices_alone_does_not_make_up_for_a_whole_one`.

**Cost:** `can_cosign` is null while no relay or ledger node of this release answers.
