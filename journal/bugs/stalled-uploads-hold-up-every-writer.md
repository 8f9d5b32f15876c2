# Stalled uploads held up every writer for minutes

**Found by** a model that tested the commit path (`commit`).

**How it showed:** Sixteen chunked calls whose producers hung kept every admission for 113 s.

**Cause:** A body of unknown length got the time of the largest possible one.

**Fix:** It gets 10 s, and more for each byte as that comes.

**Test:** `a_body_of_unknown_length_gets_time_only_for_the_bytes_that_have_come` in `crates/ledger/tests/cluster/uploads.rs`.

**Cost:** A producer that is slower than the stated limit now gets 408.
