# While nothing expires, a pin with a term has an edition written every second

**Status:** fixed

**Found by** a model that read the policy.

**Cause** A new pin calls for a tick at once. Under a retention of a thousand years, as after a stand-in edition, ticks left pins alone, so it stayed new.

**Fix** Such a tick still ends its being new.

**Test** `crates/archive/tests/history/retention.rs`: `a_hold_that_does_not_run_out_calls_for_no_tick_each_second`.
