# Another copy of the folder published no earlier trust file

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** The demand rose from one copy. Another caught up and had the new `trust.json`, but nothing in `earlier-trust/`, so old receipts failed under it.

**Cause** The file was written where the command was typed, and not from the record.

**Fix** Each copy [works the files out](../past-terms.md) whenever it writes `trust.json`.

**Test** `another_copy_publishes_the_earlier_files_too`, in `crates/rootbook/tests/operations/past_terms.rs`, and the seeded sequences in `crates/control/src/members/terms/tests.rs`.

**Cost** None.
