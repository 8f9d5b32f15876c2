# A full folder store takes a shorter retention, and then frees nothing

**Found by** a model that tested the keeper.

**How it showed.** With 20,000 entries the floor stayed at 0, and 4.1 MB of the reserve was unused.

**Cause.** No part of a snapshot of over 256 KiB could use the reserve.

**Fix.** A snapshot may use all but the last MiB, which is for the policy and the headers.

**Second fix.** A snapshot of over 3 MiB, or about 75,000 entries, still did not fit. Such a ledger now also gets [a bucket's reserve](full-bucket-takes-no-shorter-retention.md), once its disk has under 4 GiB or 16 snapshots free.

**What is left.** If something else fills a large disk within seconds, there is none yet, and the floor can rise only to the end of a large block.

**Test.** `crates/rootbook/tests/commands/ailing_store.rs`: `a_full_store_has_room_for_a_snapshot_of_a_megabyte` and `a_full_store_has_room_for_a_snapshot_that_outgrows_a_folders_own_reserve`.
