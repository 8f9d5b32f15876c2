# The Python and TypeScript auditors skip kept batches at a restart

**Found by** a model that checked the clients against the promises.

**How it showed.** Both stopped at batch 5 of a real cluster, and started again some 160 batches later. They cosigned from batch 67, though the store had every delta.

**Cause.** They keep their trees in memory, and each start took the ledger's current pieces, however far those had passed the last accepted header.

**Fix.** For a piece that is past that header, they ask for the store's with `near`. If that fails they try again, so a silent store skips nothing.
Once the relays call a delta gone, they ask for the first kept batch from there on. A stored piece from before that delta is passed over, or they would join at it for ever.
The call may be silent for 60 s, since the relay works the piece out first.

**Cost.** Such a slice is downloaded twice. An auditor that the ledger's pieces have passed cosigns nothing while the store gives no piece, and nothing new until it has replayed what it missed. Its operator can start it on an empty folder.
Behind a server that ignores `near`, it still skips.

**Test.** `clients/python/tests/test_follower_*.py`: `test_a_restart_skips_no_kept_batch_even_while_the_store_is_silent` and `test_it_skips_only_the_batches_that_are_gone`.
`clients/typescript/tests/service-*.test.ts`: "a restart waits for a silent store, and then skips …".
