# `unpin` lost the batches before the new base

**Found by** a model that reviewed the fix for [the only base](unpin-drops-the-only-base.md).

**How it showed** The exchange had batch 20 pinned. At batch 260 every copy of the scheduled pin was lost, and the ledger ordered a base at 180 or 200. After `unpin` of batch 20, batch 50 could no longer be rebuilt.

**Cause** Only a recent batch got the order for a base, though the exchange's pin served all the batches before it.

**Fix** With the recent batch, the ledger orders as a base each ordered pin that is whole and leads to the newest batch, until its deltas go. The recent batch is still ordered, since an old pin's deltas may go within the hour.

**Test** `crates/rootbook/tests/commands/past/bases.rs`: `the_batches_between_the_exchanges_pin_and_a_new_base_outlast_unpin`.

**Cost** After such a loss, `unpin` frees no room for those pins for up to eight days.

**Limits** The orders are given only with a new base. So `unpin` still ends a pin in the seconds before that (five minutes if a node is silent), or when only an earlier day's scheduled pin was lost and today's is sound. [A check in `unpin` itself](unpin-ends-a-pin-that-no-base-replaces.md) mends both.

**A test that failed now and then** `a_pin_that_the_exchange_can_end_stands_in_for_no_base` once gave up waiting for a base. Its files showed that the ledger had rightly ordered one at batch 1, the oldest in its window. The exchange had pinned that batch for ever, and the test knew a base only by an earlier end. It now reads the proof server's orders. Another model read that change, and found it as strict.
