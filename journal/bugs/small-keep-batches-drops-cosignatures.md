# A small `keep_batches` dropped cosignatures of the latest roots

**Found by** a model that tested the followers' known bugs.

**How it showed.** With 100, a proof server that had been paused had no cosignatures for 50 of the latest 100 roots.

**Cause.** A node that is far behind keeps half as many of the newest, and the setting's range began at 1.

**Fix.** Ledger nodes, relays and proof servers refuse less than 200.

**Test.** `crates/rootbook/tests/commands/configuration.rs`: `settings_that_would_shorten_the_window_are_refused`.

**Cost.** Tests need short windows, so `ROOTBOOK_SHORT_WINDOWS` in a node's environment lifts the limit. `.cargo/config.toml` sets it for them.
