# `follow` went on submitting after it was ended

**Found by** a model that reproduced known faults of the followers (`known-followers`).

**How it showed:** After `kill $!`, a batch that closed 2 s later was saved.

**Cause:** Only the shell died, and not its pipeline.

**Fix:** The shell becomes `rootbook stream`. If `psql` ends, the input ends with a faulty line, so that the exit code is not 0.

**Test:** `a_killed_follow` in `clients/postgres/faults.sh`.
