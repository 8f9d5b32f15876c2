# One passing read error condemned a sound pin

**Found by** a model that tested clients' records against the promises.

**How it showed** Genesis could not be rebuilt until a proof server restarted.

**Cause** Any error marked a slice damaged, and only a rewrite cleared the mark.

**Fix** A slice that only failed to be read is scrubbed again before it is rewritten, and used if it passes.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `the_only_copy_of_a_pin_that_fails_a_read_raises_the_alert_and_is_used_once_it_reads`.
