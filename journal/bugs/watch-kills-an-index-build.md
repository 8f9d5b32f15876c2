# `watch()` ends `create index concurrently` with a deadlock

**Found by** a model that reviewed the fixes to the PostgreSQL recipe.

**How it showed.** The build failed and left an invalid index. Before [the fix for autovacuum](install-waits-out-autovacuum-and-stalls-trades.md), the two waited for each other for ever.

**Cause.** The build holds a lock that the recipe needs, and waits for every older transaction, the recipe's too.

**Fix.** Step 1, an upgrade and `watch()` refuse at once while such a build runs. One that begins in the instant after the check can still deadlock.
They cannot wait instead, since step 1 is one transaction. So the reviewer's script, which wants both to succeed, still exits 1, though the build now survives.

**Test.** `clients/postgres/faults.sh`: `watching_during_an_index_build`.
