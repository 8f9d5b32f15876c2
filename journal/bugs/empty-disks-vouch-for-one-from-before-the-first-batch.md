# Empty disks vouched for one from before the first batch

**Found by** a model that made the simulator's checks stricter, in disaster seed 1088.

**How it showed** Two ledger disks went back to before batch 1, and the third was wiped. One of the two was then wiped as well. Both auditors had cosigned batch 1, and were down. The last old disk rightly waited for them, but batch 1 was signed again.

**Cause** A node with no batch went by its own disk's marks alone, so that at a first start the node that is followed first does not hold up the rest. An empty disk has no marks. So the wiped nodes passed the rollback check with no auditor, and were then the majority that vouches for the third.

**Fix** A node with no batch now also heeds the marks of each peer that has not passed the check. Those come from that peer's disk, and cannot have been made since it started.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `empty_disks_do_not_vouch_for_one_that_went_back_to_before_the_first_batch`. It was not shown with separate processes.

**Failed attempts** A test that wiped two disks at once showed nothing: the log's recovery then waits for an operator.

**Cost** If a node restarts during a first start, after it was followed, the nodes that have yet to pass wait for the same witnesses as it does. A ledger with no batch whose followers are all empty may now need `dismiss` after wiped disks too, as one with batches does.
