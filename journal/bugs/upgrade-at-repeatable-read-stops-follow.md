# An upgrade of the PostgreSQL recipe at `repeatable read` stops `follow`

**Found by** a model that reviewed the fixes to the PostgreSQL recipe.

**How it showed.** The upgrade from `dcf91ee` waited for a dump while batches closed, and exited 0. `follow` then said on every start that a batch was closed in another database.

**Cause.** The upgrade rewrites `rootbook.batches`, which gives every row a new `xmin`, and an `update` first set `closed_by` to match. At `repeatable read` that `update` did not see the batches that closed during the wait, but the rewrite did.

**Fix.** The rewrite itself sets `closed_by`, and the `update` is gone. It has no cost.

**Test.** `upgrading_with_an_older_snapshot` in `clients/postgres/faults.sh`.
