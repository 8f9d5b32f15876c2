# A scrub leaves an edition in an emptied store

**Status:** fixed

**Found by** the simulator, at seed 1009 with `--history`, at `4ec07c77`.

**How it showed** An emptied store had one edition of the policy and no snapshot at its floor. `anchor found --lost` failed at every try.

**Cause** The scrub read an edition, and then counted its copies. If the store was emptied between those reads it found too few, and wrote one from memory.

**Fix** It reads the edition again after it has seen a free name, and writes only if that is unchanged. A write that is already under way can still land in an emptied store.

**Test** `a_store_that_is_emptied_during_a_scrub_gets_no_edition_back` in `crates/archive/tests/history/scrubbing.rs`. The seed was not run again.
