# A store that is put back during a merge is told that it has the block

**Status:** fixed

**Found by** a model that read the keeper.

**How it showed** In a test, the policy called a large block merged which had gone with the put-back. The sweep would then have removed the smaller blocks.

**Cause** The keeper proposed its command after whichever edition the store then had, on the strength of checks made earlier.

**Fix** After it has read that edition, it looks again for the manifest of each block and snapshot that the command relies on.

**Second fix** A put-back between that look and the write still got through, and no store makes a write depend on another object. So before each sweep the keeper looks for the newest large block and the snapshots of the floor and of the pins just under it. It makes a missing one again, by an earlier edition if need be (`crates/archive/src/keeper/remaking.rs`). It keeps no state, so any keeper does it after any kill.

**Cost** About four small reads for each sweep. Until that sweep, at most ten minutes later, the batches that need the layer get 503.

**Test** `crates/archive/tests/history/gone_back.rs`: `a_block_that_went_with_a_put_back_is_not_called_merged`, `a_block_that_went_with_a_put_back_is_made_again_before_a_sweep` and `snapshots_that_went_with_a_put_back_are_made_again_before_a_sweep`.
