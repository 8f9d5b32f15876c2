# An auditor skipped batches that a relay could not read for a moment

**Found by** a model that tested ledger nodes and followers (`core2`).

**How it showed.** The only relay with those deltas called them gone during five seconds of read errors. They were never cosigned.

**Cause.** The archive took any error for damage, and a damaged file is answered with 410.

**Fix.** An error from the disk is answered with 503, until that file has failed for ten minutes. Bytes that are read and found wrong still count as gone at once.

**Test.** `crates/feed/tests/feed/doubts.rs`, `a_file_that_cannot_be_read_is_waited_for_and_one_that_is_wrong_is_not`.

**Cost.** A bad sector in the last copy of a delta delays by ten minutes whoever needs it.
