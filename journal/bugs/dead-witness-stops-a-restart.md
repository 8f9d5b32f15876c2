# After most ledger nodes restart, a dead follower stops batches until somebody acts

**Status:** open with a folder, and fixed with a bucket

**Found by** a model that read the journal for what it left open.

**How it showed** The ledger nodes restarted while the only auditor was gone. Nothing was saved until it was dismissed.

**Cause** The rollback check waits for those who might hold a later header.

**Why no fix is possible** To the ledger, a dead follower looks like one that is cut off and holds a later header, while the ledger's own disks are old.
Going on unaided in the first case signs a second header in the other. Safety wins.

**Test** `testing/known/operator/dead-witness-blocks-a-restart.py`, expected to fail with a folder.

**Since fixed** by [the anchor](../anchor.md): with a bucket, a restart needs only most ledger nodes. With a folder it still waits, as [the guarantees](../../docs/guarantees.md#what-they-assume) say.
