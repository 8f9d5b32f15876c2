# A retired key's batch that lacks cosignatures is called unsigned

**Status:** fixed

**Found by** a model that tested the operator's tools, which saw it for seconds after a restore. Another found the cause.

**How it shows** A batch under a routinely retired key has too few cosignatures, since auditors are behind or a proof server has yet to get them. `prove` does not wait. It says that the answer does not verify, being "not signed by a trusted ledger key". `verify` said the same of any fault in evidence about such a batch.

**Cause** If no trust file passed, the newest one's verdict was given. That file leaves out retired keys, so it hid the true cause.

**Fix** If any file that may be chosen lists the header's key, only those that list it judge. A stolen key's header is still judged by the newest alone.

**Test** `a_retired_keys_batch_that_lacks_cosignatures_is_not_called_unsigned` in `crates/rootbook/tests/commands/choosing_trust.rs`.

**Cost** None.
