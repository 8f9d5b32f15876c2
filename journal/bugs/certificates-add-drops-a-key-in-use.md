# `certificates add` dropped a key that was in use

**Found by** the simulator, with seed 9501727 and `--ranges`, at `b6138b7c`.

**How it showed:** `certificates use` was interrupted, and the operator began again with `certificates add`. A ledger node then stopped with "the roster lists another key", and would not start.

**Cause:** `use` changes the members' keys first, and the roster last. In between, a member uses its next key and has no file for one, so `add` made another and listed it in that key's place.

**Fix:** `add` keeps a listed next key that the member has, in use or not. The command decides that, since a server's own roster may be old, and cannot tell a next key from a former one.

**Left:** `add` in an older copy of the cluster folder, which lacks that key, still replaces it. That was only read.

**Test:** `beginning_again_after_use_was_cut_short_shuts_no_node_out` in `crates/rootbook/tests/operations/rotation.rs`.
