# One silent relay stalled an auditor's own history

**Found by** a model that tested the history.

**How it showed** After a restart it cosigned on, but recorded nothing for minutes.

**Cause** Before it followed, the recorder fetched 100 batches' cosignatures in turn, and each fetch waited for every relay.

**Fix** New batches wait for no cosignature. The background sweep stops at the first answer that is enough, and leaves a silent relay out for the rest of a group.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `a_silent_relay_holds_up_no_new_batch`.
