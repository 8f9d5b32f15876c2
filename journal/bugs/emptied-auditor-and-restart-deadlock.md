# With the default store, a restarted ledger and an emptied auditor wait for each other

**Status:** open

**Found by** a model that tested the faults that the project had admitted.

**Trigger** The machine restarts, and its only auditor has an empty disk. With more auditors, it takes as many as the demand.

**How it shows** Every node runs, and no batch is saved. The ledger waits for the auditor's header, and the auditor for the ledger's pieces. Only `dismiss` ends it.

**Cause** Condition 4 of the rollback check (`crates/ledger/src/rollback/rule.rs`). The deadlock after `retire --stolen` is the same.

**The right result** "once the faults end, nobody need act".

**Why no fix is safe** In one history the machine restarted, and the auditor lost its disk. In another it first cosigned a later batch, for which a user has a receipt, and the machine went back with the exchange's folder. Every disk and every message is the same in both, `rootbook-seen` included. Going on unaided in the first signs a second header in the other, so `dismiss` stays. An anchor outside tells them apart, and does not wait.

**Test** `testing/known/admitted/emptied-auditor-and-restart-deadlock.py`, expected to fail.
