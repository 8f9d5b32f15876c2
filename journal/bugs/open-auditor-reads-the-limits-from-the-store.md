# An open auditor and the desk read the limits from the store

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** A relay gave them whole control records, with the name of an asset that was yet to be launched.

**Cause** The route to the store kept only evidence from them.

**Fix** It keeps control records and approvals from them too.

**Test** `the_store_gives_no_auditor_or_desk_the_limits`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** None. The records in a `desk/` that a command wrote still have the limits.
