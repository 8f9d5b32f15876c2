# Defining a function again, unchanged, stopped the closes

**Found by** a model that tested the fixes to the PostgreSQL recipe and the outside auditors.

**How it showed** On PostgreSQL 15, `create or replace` of a function that `entries` uses, with the same body, called for `watch` and `mend`.

**Cause** The new check hashed the parsed body, which has each word's place in the statement.

**Fix** The places are left out.

**Test** `clients/postgres/faults.sh`, `a_new_meaning_for_the_same_rows`.

**Undone** by the fix of [a worse bug](rolled-back-migration-passes-the-pg-guard.md), with that part of the test.
