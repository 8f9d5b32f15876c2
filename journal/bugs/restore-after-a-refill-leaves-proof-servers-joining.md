# After a refill and a restore, a new proof server holds 99 roots

**Status:** fixed

**Found by** a model that tested the operator's tools, from an earlier one's lead.

**How it shows** The store is lost, and `anchor found --lost` refills it from the 100th newest batch. After `restore`, a proof server that joins anew stays `joining` until another batch comes.

**Cause** An archive holds no batch without its delta, so `restore` puts the segments one past a run's first batch. The proof server took those pieces, though the store had the batch before.

**Fix** If the ledger's piece is too new to give all 100 roots, a proof server asks the store for an earlier one. If the store gives none, it goes on with the ledger's.

**Test** `pieces_that_are_too_new_to_give_every_root_serve_only_if_the_store_does_not` in `crates/replica/tests/replica/sources.rs`.

**Cost** Such a join reads the store, which is slower. That was not timed.
