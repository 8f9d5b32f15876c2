# The PostgreSQL recipe missed a new expression in one partition

**Found by** a model that reviewed [the guard's last change](rolled-back-migration-passes-the-pg-guard.md).

**How it showed.** On PostgreSQL 17, `entries` read a stored generated column, and one partition got `set expression`. Closes and `follow` went on, and the ledger saved 17 LUNA where the table had 80.

**Cause.** Only the columns of `balances` itself had versions. The partition's new file alone passed for a vacuum.

**Fix.** A generated column has a version in every partition. Other columns need none there, since their type can only be changed through the parent.

**Cost.** With a generated column in 500 partitions, on a shared machine, a close took about 190 ms against 150 ms on PostgreSQL 15, and 160 ms against 65 ms on 17.
A first form of the query, which matched with `in (select unnest(...))`, took 2 s.

**Test.** `clients/postgres/faults.sh`: `a_new_expression_in_one_partition`, seen to fail and to pass on PostgreSQL 17 with `PGBIN`. On an older server, as in CI, it says that it is skipped.
