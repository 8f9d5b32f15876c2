# `pins` left out an ordered pin that was lost

**Found by** a model that tested other fixes, as a lead that it had no time to try.

**How it showed.** With a pin's files gone from every disk and its deltas pruned, `pins` said nothing of it.

**Cause.** It listed what servers had, and never looked at the orders.

**Fix.** It names each batch that has a standing order and is on no node that answers. In JSON they are `missing`.

**Test.** `crates/rootbook/tests/commands/past/outages.rs`, `pins_names_an_ordered_pin_that_every_disk_has_lost`.

**Cost.** One more field.
