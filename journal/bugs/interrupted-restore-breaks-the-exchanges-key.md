# An interrupted restore broke the exchange's key

**Found by** a model that tested power cuts and disk faults (power).

**How it showed.** After a kill between `cert.pem` and `key.pem`, every command failed with `KeyMismatch`.

**Cause.** The two files were replaced in turn, with nothing to cover the gap.

**Fix.** The new key is first written as `next-key.pem`, as `certificates use` does.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `a_run_that_fails_between_the_exchanges_certificate_and_key_can_be_repeated`.
