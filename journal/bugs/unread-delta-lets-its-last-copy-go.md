# One passing read error let a delta's last copy go

**Found by** a model that tested the core. It is also in `dcf91ee`.

**How it showed.** A sound delta failed to be read for 3 s on the only relay that had it. The other relay never copied it, `pins` called it missing, and `can-stop` agreed to replace that disk.

**Cause.** A file that no ledger node could replace was listed as damaged until the next restart, even if the disk had only failed to give it.

**Fix.** Such a file is read again until the disk gives it. For the first ten minutes the inventory names it as unread, so a peer that wants it says that it lacks it, and `can-stop` refuses.

**Test.** `crates/feed/tests/feed/backfill.rs`, `a_last_copy_that_fails_to_be_read_is_missed_meanwhile_and_copied_afterwards`.

**Cost.** A file with a bad sector is read every 8 s until it expires, and other repairs may wait that long. After ten minutes `can-stop` takes it for lost.
