# Raising `history_days` did not lengthen the first pin

**Found by** a model that followed up the testers' leads.

**How it showed** The first day's deltas were kept, but lost their base after the old period.

**Cause** The pin's end was written once, when the history began.

**Fix** The keeper works it out from the pin's time and the setting as it is now.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `its_first_day_outlasts_a_leap_follows_the_setting_and_expires_in_time`.
