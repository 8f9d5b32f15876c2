# A restore could not redo two lost batches

**Found by** a model that tested the operator's tools (operator).

**How it showed.** With `seen` and both files, it asked for a header that no tool keeps.

**Cause.** Each lost batch needed its signed header, and `seen` holds only the newest.

**Fix.** The rows give all of a header but its id and time. `offline/lost_headers.rs` searches those until the hash is the one that the next header names.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`: `lost_batches_whose_headers_nobody_kept_are_made_from_their_rows`.

**Cost.** The guesses multiply. Past a billion it refuses, which at two batches a second is from five lost batches on.
