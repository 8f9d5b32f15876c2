# A relay with a full disk went on feeding a stolen auditor

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** With people as the signers, `enrol --replaces --stolen` exited 0, and the relay went on serving the stolen key.

**Cause** A roster counted only with a saved record, or if it did nothing but drop keys.

**Fix** The roster of a sound record counts, saved or not.

**Test** `a_relay_that_cannot_save_a_record_goes_by_its_roster`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** After a restart on that disk it goes by its old roster until it has heard a server.
