# A node was ready before its copy was durable

**Found by** a model that tested the commit path.

**How it showed** Three disks were emptied in turn, each once all nodes were `ready`. After a crash, no ledger node held more than about 50 of 400 saved batches.

**Cause** A peer's checkpoint was made durable at once, while the batches that it stands for waited in the archive's memory.

**Fix** `Driver::restore` waits until the archive has synced the checkpoint's batch.

**Test** `crates/ledger/tests/cluster/disks.rs`: `an_emptied_node_is_not_ready_until_its_archive_has_synced_what_it_copied`.

**Cost** A node that copies a checkpoint is `joining` until its archive has caught up.
