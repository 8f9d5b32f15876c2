# An auditor that every receipt needs skipped kept batches after it lost its disk

**Status:** fixed

**Found by** a model that fixed [the same fault in successors](emptied-successor-skips-kept-batches.md).

**How it showed** In a test it cosigned batch 110, was emptied, and went on at 220. The default cluster has such an auditor, its only open one.

**Cause** An empty auditor joined at the ledger's pieces, as the manual said.

**Fix** If the others in its trust file cannot meet the requirements, it asks a feed server where it left off, as a successor does. Within the latest 100 batches that takes no answer from the store. Any other auditor still joins afresh, since the rest can give those receipts, and it need not then wait for the store.

**Failed attempt** At first it took a batch that is gone for one that it had never cosigned. After a gap in the history, a successor would have gone back to its first batch.

**Test** `any_auditor_that_receipts_need_goes_on_where_it_left_off_once_emptied` in `crates/follower/tests/auditor/skipping.rs`, and the tests of a late auditor in both clients.

**Cost** If it has missed over 100 batches, it waits while the store is away, and says so. Emptying it no longer cuts a long replay short.
