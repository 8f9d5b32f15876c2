# Old disks signed a batch again although a newer disk had come back

**Found by** a model that tested the rollback check, as a lead.

**How it showed** In a test of the crate, all nodes went back to snapshots and passed the rollback check, since no follower had the later headers. One node then got its newer disk back. The other two signed batch 3 again, in some runs three seconds later.

**Cause** A node showed its newest header only [when it copied a log](unhalted-old-disk-outranks-newer-disks.md), and one whose log ranks highest copies nothing. The others ask for that header every second, but the node often stopped before then, on finding that their leader lacked its entries.

**Fix** Recovery shows the header with each poll, and the peer examines it like any other. Before a leader takes a request, it examines the waiting headers that are later than its own log.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `a_newer_disk_whose_log_ranks_highest_keeps_old_ones_from_signing_its_batch_again`.

**Cost** Each of the exchange's requests looks at the list of waiting headers, which is mostly empty. Old disks may now halt where they would have taken over the newer log. Nothing can stop what they sign before the newer disk is back.
