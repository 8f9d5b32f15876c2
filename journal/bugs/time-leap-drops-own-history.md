# A leap of the headers' time deleted the base of an auditor's own history

**Found by** a model that tested the history.

**How it showed** Begun during a back-dated backlog, it lost its first day within seconds of the leap.

**Cause** The first pin was kept by an order, and orders end by the newest header's time.

**Fix** In an auditor's own history, ordered pins end by the schedule's guarded clock, as its daily pins do.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `its_first_day_outlasts_a_leap_follows_the_setting_and_expires_in_time`.
