# `can-stop` ignored an auditor's own history

**Found by** a model that reproduced the known issues.

**How it showed** It agreed to stop the last node that could rebuild an old batch.

**Cause** Auditors' reports said nothing of history, and only their cosignatures were counted.

**Fix** A report says where the auditor's own history begins. `can-stop` refuses unless the exchange, or another auditor that is ready, reaches as far back.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `it_cannot_be_stopped_while_it_alone_can_rebuild_some_batches`.

**Cost** It always refuses for the only auditor that keeps more days than the exchange. Relays of earlier releases drop the new field, and it then agrees as before.
