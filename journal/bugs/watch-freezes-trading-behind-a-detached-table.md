# `watch()` held up trading behind a job on a detached partition

**Found by** a model that tested the later fixes.

**How it showed** A trade waited 10 s for a write to a table that had left `balances`. `watch()` also failed if another role owned that table.

**Cause** An earlier fix disabled that table's triggers with trades locked out, and with no time-out.

**Fix** A detached partition is left alone, and its truncate trigger does nothing. Other tables that have left are locked in the loop that gives way to trades.

**Test** `a_job_on_a_detached_partition` and `a_job_on_a_former_child` in `clients/postgres/faults.sh`.

**Cost** By reading, a former inheritance child that another role owns still makes `watch()` fail.
