# Many statements on a slow store stop roots

**Status:** fixed

**Found by** a model that tested the clients. The known issues had called it a limit.

**How it shows** A bucket that answers 100 requests a second also holds the anchor. With 16 statements under way, the slowest root took 22 to 25 s in four runs, and the ledger logged "the anchor cannot be used". With one statement it took 1.2 s, and with the anchor elsewhere and 40 it took 0.8 s. At `19374bec` it took 10.5 s, in one run. The machine was busy throughout.

**Cause** By reading, each command [paces only itself](../pacing.md), and takes the others' queue for distance. A read that waits for a second is repeated at the next node, which adds to that queue.

**Tried** One window in each serving node for all its callers, first for reads of up to 100 KiB and then for all. The slowest root took 31 s, and then 26 and 22 s, so neither was kept. A likely reason, not checked, is that the window had grown while the store was quick, and shrinks by only one for each answer.

**Fix** [A window for each member at each node](../pacing.md#what-nodes-read-for-others), for reads and listings, in which a read that was sent keeps its place.

**Test** `nodes_keep_the_queue_short_for_any_crowd_of_impatient_callers` in `crates/archive/tests/history/pacing.rs`, and `a_crowd_at_a_node_that_has_just_started_makes_one_search_and_few_requests_at_once` in `crates/history/tests/past/served.rs`.
