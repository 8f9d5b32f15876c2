# A second restore on a clock under a minute behind the first kept its tickets

**Found by** a model that tested the operator's tools.

**How it showed** A `PUT` that was `fenced` between two restores got 400 after the second, and was saved once the log had grown.

**Cause** Within a minute of the last edition, the next was only one higher, so the new log began 1,024 entries above the old one's start.

**Fix** A restore's edition leaps a day whenever the clock is not past the last one. Other changes of the roster are as before.

**Test** `crates/admin/src/members/rosters.rs`: `a_restores_edition_leaps_on_a_clock_that_is_only_just_behind`.

**Limits** A wrong clock that showed just after the last edition still overlapped the old log, until [a later fix](restore-on-a-clock-just-past-the-last-edition.md).
