# `genesis` on lost volumes began the ledger anew

**Found by** a model that tested the core's known issues.

**How it showed** A start script ran `genesis` on three empty volumes while the followers were paused. Batch 1 was signed again.

**Cause** `genesis` cannot tell a silent follower from one that has yet to start, and its disks then awaited nobody.

**Fix** A first start awaits every relay and proof server too, and takes an empty one's answer. A second `genesis` therefore signs no batch.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `disks_that_know_of_no_follower_await_the_relay_all_the_same`.

**Cost** A new ledger takes no batch until every server in its roster has started or is dismissed.
