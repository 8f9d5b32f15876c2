# `restore` handed the ledger to a survivor whose worker was empty

**Found by** a model that tested the core.

**How it showed** Two of three split ledger nodes were lost, and a worker of the third ran with an empty disk. `restore` gave up the two, waited 120 s and failed. No batch was taken, and nothing named a way on.

**Cause** A survivor counted as able to compute unless a worker was down. A worker gets its slices only from ledger nodes, and none had them.

**Fix** A worker counts only if it has a tree. With no survivor that can compute, `restore` changes nothing and says to stop the rest, and then makes new nodes from the store.

**Cost** A survivor whose workers are still loading is passed over, as if they were down.

**Test** `a_lone_survivor_whose_worker_is_empty_is_not_handed_the_ledger`, in `crates/rootbook/tests/operations/lost_majority.rs`.
