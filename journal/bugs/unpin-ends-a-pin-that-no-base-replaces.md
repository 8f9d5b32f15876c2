# `unpin` ended a pin that no base had replaced

**Found by** models that reviewed [two](unpin-drops-the-only-base.md) [earlier](unpin-loses-batches-before-the-new-base.md) fixes. The model that fixed it showed the third case on real processes.

**How it showed** Every copy of a scheduled pin was lost. `unpin` exited 0, and batches of the last seven days could no longer be rebuilt:

1. if it came before the ledger had ordered a new base,
2. if the lost pin was an earlier day's, so that no base was ever ordered,
3. or if every node had also lost its orders, so that the base looked like a pin of the exchange's.

**Cause** `unpin` trusted that the ledger nodes had already made a base of any pin that was needed.

**Fix** `unpin` looks for itself. Unless the nodes that answer have a whole pin that stays and leads past the batch, it gives each server an order for a base before the withdrawal. That order ends with the batch's deltas. Nodes keep no new state, and the log is not involved. A catalog now also states the schedule's period, so that a ledger with `pins.every_ms = 0` keeps nothing more.

**Tests** `crates/rootbook/tests/commands/past/bases.rs`: `unpin_keeps_the_only_base_of_an_earlier_day` and `a_base_outlasts_the_loss_of_all_orders_and_unpin`.

**Not chosen** Keeping every withdrawn pin until its deltas go is simpler, but then `unpin` could not free a full disk.

**Cost** Such a pin lives up to eight days longer, and that cannot be undone. So does one that is unpinned while all holders of some slice of the earlier pin are silent. `unpin` is refused while no feed server answers.

**Limits** It believes the catalogs, so damage that no node has found yet counts as a copy. A pin whose own `--keep` runs out is not checked in this way, and nor is one whose order only silent nodes know.
