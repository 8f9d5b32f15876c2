# Our own `index.csv` names other accounts

**Status:** fixed

**Found by** a model that tested the clients and connectors.

**How it shows** `statement --accounts` writes `index.csv`, with an apostrophe before any account that a spreadsheet would change. That file, or a statement in CSV, is given as `--accounts` to the next `statement` or to `link`. Both exit 0, with an empty statement or a link for the account `'1745000000000000123`.

**Cause** The reader knew our lists by their columns, but only those of `reconcile`, `key` and `link`.

**Fix** It knows these two as well, and refuses such an account. No other CSV of ours has accounts.

**Test** `an_account_that_we_marked_as_text_is_not_read_back_as_another` in `crates/books/tests/readings.rs`.

**Cost** None.
