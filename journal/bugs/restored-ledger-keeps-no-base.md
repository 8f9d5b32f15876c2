# After the loss of every pin, new batches could never be rebuilt

**Found by** a model that tested the core.

**How it showed** The disks of the ledger and the proof servers were lost, and `restore` ran. Batches that were saved afterwards could not be rebuilt, proved or pinned once compaction had passed them, up to the next daily pin. A gap in the deltas did the same.

**Cause** Only scheduled and ordered batches were pinned. If no pin led to the newest batch, nobody made one.

**Fix** In each round, a ledger node or worker checks that some copy of each of its slices leads to the newest batch. If none does, it holds its segments, and a round later orders a batch pinned, from about 50 back. While a node that may have a base is silent, it waits five minutes first, with the segments held. The order has revision 0, and spreads as any other does.

**Designs that were dropped** A pin that only its ledger node keeps would make `can-stop` refuse that node for eight days. If proof servers chose too, each could choose another batch, and all would copy all.

**Test** `crates/rootbook/tests/commands/past/bases.rs`: `batches_after_the_loss_of_every_pin_get_a_base_of_their_own`, and `a_gap_in_the_middle_of_a_day_calls_for_a_new_base`, which used to expect that no base led to the newest batch.

**Cost** One more pin on every ledger node and proof server for up to eight days, also after all the proof servers have been away for five minutes. Nodes that choose in the same moment may order more than one. Each ledger node lists its own deltas every five seconds.

**Limits** If the archive has already dropped the deltas after such a pin, no other was ordered until that one ended, or a small archive would fill the disks with them. That [lost batches after a later restore](an-old-base-stops-a-new-one.md). The base needs room, and `PinsFailing` says so.
