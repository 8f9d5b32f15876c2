# `monitor` with a read-only folder said that it ignored a new roster

**Status:** fixed

**Found by** a model, which listed it among the known issues.

**How it showed** It logged "a later roster cannot be kept" and "a changed file is ignored", though both were in force.

**Cause** Failing to save the roster counted as failing to take it.

**Fix** The monitor notes once for each change that it keeps the roster in memory. For other members it is still an error, since after a restart a server would admit whomever its old file lists.

**Test** `only_the_monitor_is_content_with_a_roster_that_it_cannot_save` in `crates/client/src/folder/membership.rs`.

**Cost** None.
