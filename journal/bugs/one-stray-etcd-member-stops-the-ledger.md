# A ledger node that first hears a stray etcd member refuses the true cluster for good

**Status:** fixed

**Found by** a model that tested real buckets and etcd.

**Trigger** An operator's slip. One of three etcd members loses its disk and starts as a cluster of its own, as in gardener/etcd-druid#1022. The ledger nodes restart meanwhile.

**How it shows** `status` says that the anchor "has been emptied or put back", and advises `anchor found --lost`, while two members have all of it. Once the stray is stopped, roots still wait, with "two etcd clusters have answered", until the ledger nodes are restarted.

**Cause** `Etcd::run` (`crates/objects/src/etcd/client.rs`) keeps the id of whichever cluster answers first in a `OnceLock`, even one that has no anchor. The slots already name the right one.

**Fix** A client first asks every member. It keeps the cluster that most of them belong to, or else one that has the anchor. Any other is heard for that call only. A stray's answer then counts as that member's failure, and the next is asked.

**Set aside** Forgetting the cluster after a mismatch. Writes do not check the anchor's identity, so a copy would take them.

**Cost** One more round trip before a client's first call, or up to a second if most members are silent.

**Test** `a_stray_member_that_answers_first_does_not_shut_out_the_others` in `crates/objects/tests/stores/etcd.rs`.
