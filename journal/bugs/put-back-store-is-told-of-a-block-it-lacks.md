# A store that is put back during a merge is told that it has the block

**Status:** fixed

**Found by** a model that read the keeper.

**How it showed** In a test, the policy called a large block merged which had gone with the put-back. The sweep would then have removed the smaller blocks.

**Cause** The keeper proposed its command after whichever edition the store then had, on the strength of checks made earlier.

**Fix** After it has read that edition, it looks again for the manifest of each block and snapshot that the command relies on.

**What is left** A put-back between that look and the write, which is one request.

**Test** `crates/archive/tests/history/gone_back.rs`: `a_block_that_went_with_a_put_back_is_not_called_merged`.
