# `retire --stolen` exited 0 and spared a former key that no stored roster named

**Status:** fixed

**Found by** a model that read the fixes.

**How it showed** The desk was removed, and the store lost the rosters that listed it. After the command, its statement still verified.

**Cause** Only the store remembered former keys, and nothing shows that it lacks an edition. It never gets one that no ledger node ran on.

**Fix** Each roster names the former keys of proof servers and the desk in comments, and the next one carries those on. The store is still read, for keys that an earlier release took out. If it has lost one of those, only a whole change of signing key reaches it.

**Test** `it_does_so_though_the_store_has_lost_every_roster_with_that_key` in `crates/rootbook/tests/commands/choosing_trust.rs`.

**Cost** A roster grows by 109 bytes for each such key.
