# An old copy of the cluster folder counts a revoked auditor again

**Found by** a model that tested the known issues of followers and keys (`known-followers`).

**How it showed.** `auditor enrol`, from a copy made before a revocation, wrote a trust file that listed the revoked key with no end.

**Cause.** The command fetched the newest roster, and kept the old trust file.

**Fix.** [The roster carries the trust file](old-folder-revives-a-stolen-key.md).

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `an_old_copy_of_the_folder_does_not_count_a_revoked_auditor_again`.
