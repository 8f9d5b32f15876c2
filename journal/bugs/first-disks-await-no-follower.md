# Disks as `init` wrote them awaited no follower

**Found by** a model that tested the core's known issues.

**How it showed** The ledger's first disks were copied out again while the followers were paused. Batch 1 was signed again.

**Cause** A disk without the mark that a follower had existed skipped all followers.

**Fix** A first start awaits every relay and proof server too, and takes an empty one's answer.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `disks_that_know_of_no_follower_await_the_relay_all_the_same`.

**Cost** A new ledger takes no batch until every server in its roster has started or is dismissed.
