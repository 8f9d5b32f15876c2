# With the first name server down, no node could dial

**Found by** a model that tested other systems' bug reports.

**How it showed** Each look-up took 5 s, and a restarted node stayed `joining`.

**Cause** The look-up counted against the call's 2 or 3 s, and its late answer was thrown away.

**Fix** A look-up outlives its call. The next dial uses the last answer if its own look-up takes over 100 ms. A command that makes only one short call still gives up.

**Test** `crates/io/src/names.rs`: `a_look_up_that_outlasts_its_call_serves_the_next_until_a_newer_one_ends`.
