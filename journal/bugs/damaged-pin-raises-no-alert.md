# A damaged pin raised no alert

**Found by** a model that tested the operator's tools.

**How it showed** The scrub found a flipped bit, and `DamageFound` stayed quiet.

**Cause** Nothing counted damage in pins.

**Fix** `pins_damaged_slices_total` does, and the rule reads it.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `the_only_copy_of_a_pin_that_fails_a_read_raises_the_alert_and_is_used_once_it_reads`.
