# `mend` could not name an emptied account of white space

**Found by** a model that tested the PostgreSQL recipe, as a lead.

**How it showed.** `mend` stopped with "an entry has no known account". Of 44 odd names in a list, `reconcile --accounts` missed the nine that were only white space. `key --accounts` reads lists in the same way.

**Cause.** The reader skipped a row of blank cells, even if its account was quoted.

**Fix.** In a list with no assets or amounts, a quoted account that is not empty makes a row.

**Test.** `mending_accounts_with_odd_names` in `clients/postgres/faults.sh`, and `a_list_of_accounts_needs_only_that_column` in `crates/books/tests/files.rs`.

**Cost.** None.
