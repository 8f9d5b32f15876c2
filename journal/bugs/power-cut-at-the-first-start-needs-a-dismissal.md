# A power cut just after the first start needed a dismissal

**Found by** the simulator, at seed 151 of 85f0d1e5, which a model that tested the fixes to the spool ran.

**How it showed.** After a power cut everywhere, the ledger waited for good on "an empty disk on prover-1,relay-1". No disk had been lost.

**Cause.** The relay showed the ledger genesis before that was on its disk. The ledger noted that it had been followed, and so took the empty followers for ones that had lost their disks.

**Fix.** A relay or proof server shows genesis only once it has stored a header. Any later header is still shown at once, since that can stop a fork.

**Test.** `crates/ledger/tests/cluster/rollback.rs`, `a_relay_that_a_power_cut_would_leave_empty_does_not_count_as_following`, and that seed. The proof server's half has no test of its own.
