# A result that could not be parsed hid those after it

**Found by** a model that read the journal.

**How it showed** Only by reading: it takes a peer of a later release.

**Cause** `reports::listen` stopped at the first line of a read that it could not parse, and said nothing.

**Fix** It parses each line by itself, and logs one that fails.

**Test** `crates/ledger/src/commit/reports.rs`: `a_line_that_cannot_be_read_hides_no_other`.
