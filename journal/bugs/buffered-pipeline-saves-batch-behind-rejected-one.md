# Under `buffered`, a batch was saved behind a rejected one

**Found by** a model that tested the exchange's tools.

**How it showed** With `after: None`, a batch begun before the caller was handed a rejection was saved.

**Cause** Futures finished in any order. `buffered` held a finished rejection back and began a batch that was tied to nothing.

**Fix** Each submit's task keeps `seen` and ends after the one before. A future that is ready gives way while earlier outcomes are being taken. It cannot simply wait for them, since a caller may await the second outcome first.

**Test** `crates/ledger/tests/cluster/pipelines.rs`, `a_batch_begun_before_a_rejection_is_handed_over_is_not_saved`.
