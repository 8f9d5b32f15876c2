# A worker with a full disk takes memory without end

**Found by** a model that tested the core.

**How it showed.** With `memory_mib = 64` and a full disk, a worker took 1.6 GiB in 320 batches, and said `ready`.

**Cause.** Only followers waited when neither memory nor the disk had room.

**Fix.** The worker then ends its link, says why, and restores nothing until there is room. Its node computes nothing meanwhile, so roots stop if most nodes have such a worker.

**Test.** `crates/ledger/tests/cluster/split.rs`: `a_worker_with_a_full_disk_waits_once_its_memory_is_full_too_and_goes_on_with_room`.
