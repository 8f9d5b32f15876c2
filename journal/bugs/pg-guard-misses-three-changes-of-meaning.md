# The PostgreSQL recipe missed three changes of what its rows mean

**Found by** a model that tested the clients and connectors.

**How it showed.** Closes went on, and the ledger's books came to differ, after a label was renamed behind a domain, a function got another default argument,
or a column that `entries` read through `to_jsonb(held)` was rewritten.

**Cause.** The guard had a list of what to look at: the bodies of functions, and the labels of a column's own type.

**Fix.** `rootbook.parts` follows `pg_depend` from `entries` and from the columns in use, to objects of any kind, and each has a version that a new definition changes.
A column counts as rewritten if its row in the catalog and the table's file both changed since the last close. Either alone is upkeep.

**Cost.** More harmless migrations call for `watch` and `mend`, such as a new default for a domain in use, or an update of an extension in use.
So does a grant on a column with a `vacuum full` before the same close, if the column is generated or read only through the whole row.

**Still open.** Changes outside the catalog, and those before the first close after `pg_upgrade`, leave nothing to compare. The recipe's page lists them.

**Test.** `clients/postgres/faults.sh`: `a_new_meaning_deep_in_a_type`, `a_new_meaning_around_a_body` and `a_rewritten_column_of_the_whole_row`.
