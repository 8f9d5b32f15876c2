# `mend` could not finish once closed entries spanned over 256 assets

**Found by** a model that tested the clients and connectors.

**How it showed** With 200 currencies and their debts, balances went to zero while `follow` was stopped. `mend` then always asked for a list of accounts, also when it had a full one.

**Cause** `reconcile` sought names in 256 assets only, and its message did not say that it had a limit.

**Fix** It seeks in 1,024, and the message states the limits. The limits stay, since the search takes accounts times assets for each million entries. The recipe's page gives a way on past them, which was not run.

**Test** `crates/rootbook/tests/commands/reconcile.rs`: `missing_entries_are_named_in_as_many_assets_as_an_exchange_has_with_its_debts`.

**Cost** The longest search takes four times as long.
