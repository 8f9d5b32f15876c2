# The upgrade passed over a delta that it could not read, if its header was lost too

**Found by** a model that reviewed the upgrade.

**How it showed.** With no file of headers, one read error on a delta's only copy made a gap, and the command exited 0.

**Cause.** When both the header's slot and the delta failed, the slot's error was kept, and an empty slot means "no such batch".

**Fix.** A delta that cannot be read outranks it, and stops the upgrade.

**Test.** `commands/upgrade.rs`: `a_delta_that_cannot_be_read_is_missed_though_its_header_is_lost`.
