# An earlier base kept a restored ledger from ordering a new one

**Found by** a model that tested the operator's tools.

**How it showed** The ledger had ordered a base within eight days. Then the disks of the ledger and the relay were lost, the proof server survived, and `restore` ran. No base was ordered, so batches saved after the restore could not be rebuilt, up to the next daily pin. Every node was `ready`.

**Cause** An archive that is too small leaves each base behind, and would call for new ones without end. So no base was ordered while the archives began after one whose order still ran. But a restored archive begins at the backup's oldest segment whatever its size, and the proof server hands the old order back.

**Fix** A base holds up the next only if this process has seen its own archive have the deltas after it, all archives have since dropped them, and it is of the current period. A restore starts a new process, so any number of restores get a base each.

**Designs that were dropped** With no limit, a small archive gets a pin each time it turns over, and these take the room of the archive and the daily pins. A fixed number of bases a day fails at the next restore, and nodes that choose different batches use it up at once.

**Test** `crates/rootbook/tests/commands/past/new_bases.rs`: `each_restore_of_a_day_gets_a_base` and `an_archive_that_is_too_small_gets_one_base_a_day`. Both fail without the fix.

**Cost** Where no archive holds a day, there is one base a day and up to one for each start of a ledger node or worker. That is about eight pins where there was one. Each must leave as much room free as it takes.

**Limits** If the archives drop a base's deltas on its own day and then get more room, or a larger relay, the next base still waits for the next day or a ledger node's restart. So it does if only relays had the room, and they lose their disks twice in a day: `testing/known/known-followers/second-lost-relay-of-a-day-gets-no-base.py` at `2124f31e`. The lists of deltas do not tell an emptied relay from one that made room. Feed servers would have to say why deltas went, which was not tried.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): no relay has the only copy of anything, and there are no bases.
