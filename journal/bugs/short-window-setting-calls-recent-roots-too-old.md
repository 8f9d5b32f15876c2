# `retained_versions` under 100 made recent roots "too old"

**Found by** a model that tested the storage engine.

**How it showed.** With 10, a ready proof server refused 90 of the latest 100 roots. With it on the ledger nodes, a new proof server lacked them.

**Cause.** The setting's range began at 0.

**Fix.** Ledger nodes, workers and proof servers refuse less than 100.

**Test.** `crates/rootbook/tests/commands/configuration.rs`: `settings_that_would_shorten_the_window_are_refused`.

**Cost.** Tests need short windows, so `ROOTBOOK_SHORT_WINDOWS` in a node's environment lifts the limit. `.cargo/config.toml` sets it for them.
