# An old id whose header was out of reach held up every later batch

**Found by** a model that read the code.

**How it showed** In a test of the crate, a lone node had a bad sector among its headers. After a repeat of that batch's id, no batch was saved.

**Cause** The command was logged, and its result then waited for the header.

**Fix** The leader looks the header up before it logs a close or a fence, and answers 503 if it cannot.

**Test** `crates/ledger/tests/cluster/mixed_disks.rs`: `an_old_id_whose_header_is_out_of_reach_holds_up_no_new_batch`.

**Cost** The leader looks an old id up twice. A new id needs no read.
