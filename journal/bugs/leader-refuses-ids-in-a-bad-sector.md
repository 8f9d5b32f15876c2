# A leader refused old ids whose sector no rewrite mended

**Found by** a model that made the checks stricter, on the in-memory disk. It has not been seen on a real one.

**How it showed** A sector of old headers took writes and stayed unreadable. The leader answered 503 for the ids in it, and kept the lead, though its peers had those headers.

**Cause** The repair fetched the headers, wrote them and forgot them. The next call failed to read them, and began another repair.

**Fix** The repair reads back what it wrote, and keeps in memory the headers that it cannot read. It logs an error.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`, `a_leader_answers_for_an_old_id_whose_sector_no_rewrite_mends`.

**Cost** One more read for each repair, and about 24 MB at most. The first call after each start still gets 503, and is retried.
