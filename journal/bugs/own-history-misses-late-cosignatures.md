# An auditor's own history never got late cosignatures

**Found by** a model that tested the history.

**How it showed** `prove --offline` had too few for good, once a needed auditor had been away for over 100 batches.

**Cause** The recorder asked for a batch's cosignatures once, as it appended it.

**Fix** `CosignatureStore::mend` reads every kept batch's cosignatures in the background, and asks the feed servers for those that fall short, with pauses that double up to ten minutes.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `late_cosignatures_are_fetched`.

**Cost** One call to each relay for each batch that falls short, at each try.
