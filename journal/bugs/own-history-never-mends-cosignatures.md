# Damaged cosignatures in an auditor's own history stayed damaged

**Found by** a model that tested the history.

**How it showed** After one zeroed sector, four batches had no receipt offline, though the relay had sound copies.

**Cause** Only a feed server's backfill scrubbed and refilled those files.

**Fix** `CosignatureStore::mend` reads each file at a start and again after each pause of the scrub, and fetches what a damaged one lacks.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`, `damaged_cosignatures_are_fetched_again`.

**Cost** The files are read at the scrub's rate.
