# Refused evidence left its draft, and the disk full

**Found by** a model that tested secrecy and rights.

**How it showed.** A relay refused 220 MiB that did not fit, and had no byte free from then on.

**Cause.** `Disk::replace` never removed its draft, and nothing else knew of it.

**Fix.** `Disk::replace` removes a draft that it cannot write. Large evidence is refused before it is written, and listing the evidence removes drafts that a crash left.

**Test.** `crates/feed/tests/feed/relaying.rs`: `evidence_leaves_the_disks_reserve_alone_and_no_draft_behind`.
