# A spoilt resend called a saved id rejected

**Found by** a model that tested the known issues of the core.

**How it showed** A standby sent a spoilt copy of a saved batch while the ledger was away, and got exit 1.

**Cause** One folder's `sent` and `seen` were taken as proof that nobody had sent the id.

**Fix** A faulty file is `rejected` only on the ledger's word, and otherwise `unknown`, with its fault. `exchange/sent` is gone.

**Test** `crates/rootbook/tests/commands/inputs.rs`, `a_spoilt_file_is_not_rejected_while_its_first_submit_is_unanswered`.

**Cost** With the ledger away, a faulty file takes the whole `--timeout`, as a sound one does.
