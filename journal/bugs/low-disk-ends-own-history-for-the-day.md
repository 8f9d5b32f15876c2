# A second of low disk ended an auditor's own history for the day

**Found by** a model that tested the history.

**How it showed** Its deltas went, and no later batch could be rebuilt until the next daily pin.

**Cause** Pruning cut the run of deltas off from its base. The recorder neither fetched deltas again nor ordered a new base.

**Fix** A background sweep fetches every missing delta that the archive would keep. If the feed has lost one too, it pins the newest batch.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `lost_deltas_are_fetched_again_or_else_those_after_them_get_a_new_base`.

**Cost** The deltas are downloaded again. While the disk stays too small for a day's deltas, no extra base is ordered, since each would leave less room still.
