# A full disk stopped the spool with no `STOPPED`

**Found by** a model that tested the exchange's side (`exchange`).

**How it showed:** The disk filled during a `cp`. Only standard error told of the stop.

**Cause:** The file was written as a draft, which needs a free block.

**Fix:** Failing that it is made empty, or as a link to `.lock`.

**Test:** `a_disk_that_takes_no_more_bytes_still_gets_a_stopped_file` in `crates/rootbook/tests/commands/spool_faults.rs`.
