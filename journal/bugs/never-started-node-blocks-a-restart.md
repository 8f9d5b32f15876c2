# With the default store, a ledger node that never ran blocks a restart

**Status:** open

**Found by** a model that tested the faults that the project had admitted.

**Trigger** `ledger add`, two more batches, and a restart before the new node's first start.

**How it shows** All three voters, every follower and the exchange agree, and no batch is saved until `dismiss`.

**Cause** Condition 1 of the rollback check (`crates/ledger/src/rollback/rule.rs`) awaits the whole roster.

**The right result** The ledger resumes.

**Why no fix is safe** In one history the node never ran. In another the machine went back to this moment, after the node had run from a volume of its own that is not mounted yet, and that volume has the only later headers. `c/NAME/data` is absent and the exchange's `seen` matches in both, so neither can excuse it. `dismiss` stays. An anchor outside tells them apart, and does not wait.

**Test** `testing/known/admitted/never-started-node-blocks-a-restart.py`, expected to fail.
