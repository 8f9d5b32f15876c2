# One read error at its start made an auditor skip batches

**Found by** a model that tested ledger nodes and followers (`core2`).

**How it showed.** It replaced a sound segment with a peer's later piece, and never cosigned the batches between.

**Cause.** A segment that could not be read counted as damaged.

**Fix.** For ten minutes an auditor takes no piece for that slice that would carry it past its last batch, and reads the segment again meanwhile. An earlier piece is still taken at once.

**Test.** `crates/replica/tests/replica/follow.rs`, `an_auditor_waits_for_a_segment_that_it_cannot_read_before_it_skips_batches`.

**Cost.** A bad sector delays by ten minutes an auditor that must skip.
