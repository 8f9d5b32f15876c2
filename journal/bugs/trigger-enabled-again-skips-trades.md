# The PostgreSQL recipe skipped trades made while its trigger was off

**Found by** a model that tested the clients and connectors (`clients2`).

**How it showed:** Once the trigger was back, closes went on and `watch()` marked nothing. A partition that was detached, changed and attached again did the same, as did a new body for a function of `entries`, or a renamed label of an enum.

**Cause:** The check looked only at the present state.

**Fix:** `rootbook.settings` keeps the versions of those rows of the catalog, and `close()` fails once one is gone.

**Test:** `a_change_that_is_undone_between_closes` and `a_new_meaning_for_the_same_rows` and `an_upgraded_server` in `clients/postgres/faults.sh`.

**Cost:** Each close reads more of the catalog, and its role must be able to update `rootbook.settings`. `pg_upgrade` writes every version anew, so the first close after it compares only the present state.
