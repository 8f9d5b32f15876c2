# `can-stop` counted damaged cosignatures as a copy

**Found by** a model that tested the core's known issues.

**How it showed** Old batches lost their receipts with the sound relay's disk.

**Cause** A round read only 16 files again, and trusted the other sums.

**Fix** A round that `can-stop` asks for first reads every file again, and so mends them.

**Test** `crates/feed/tests/feed/backfill.rs`, `a_relay_that_is_asked_whether_it_is_a_copy_first_mends_all_its_cosignatures`.

**Cost** `can-stop` waits for that. A pass of over two seconds stands for ten minutes, or no answer would come in time.
