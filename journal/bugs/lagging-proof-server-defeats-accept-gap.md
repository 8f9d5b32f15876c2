# A proof server that lagged defeated `restore --accept-gap`

**Status:** fixed

**Found by** a model that tested the fixes to recovery.

**How it showed** One proof server had the newest root, and another had stopped a little past the store's end. `restore` refused, with or without the flag, and named no gap.

**Cause** [The fix that reads the trees](restore-ignores-the-followers-trees.md) took only the first stretch that they gave.

**Fix** After each stretch it asks the relays and disks again, and then the trees.

**Test** `a_proof_server_that_lags_only_shortens_the_gap` in `crates/rootbook/tests/operations/from_trees.rs`.
