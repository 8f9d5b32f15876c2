# A read-only folder lost its rollback guard in silence

**Found by** a model that tested the fixes to submitting.

**How it showed** `submit` from a read-only folder with no `seen` kept no header, and gave no warning. No release had this.

**Cause** The warning had moved to another crate, whose logs the commands did not show.

**Fix** They show that module's too.

**Test** `crates/rootbook/tests/operations/seen.rs`, `a_read_only_folder_with_no_seen_gets_a_warning`.
