# `retention --keep` skips its refusal while the store lags

**Status:** fixed

**Found by** a model that read the changed checks, as a lead.

**How it showed** With 110 batches saved and none stored, `retention --keep 2s` went on to the change without `--drop-older`. With a shorter lag, the refusal named too few batches.

**Cause** The latest 100 batches always stay, and the guard counted those back from the store's last batch.

**Fix** It counts from the ledger's newest batch, on the word of most ledger nodes, which the change needs anyway.

**Test** `a_short_retention_is_refused_for_batches_that_wait_for_the_store` in `crates/rootbook/tests/commands/ends_of_history.rs`.
