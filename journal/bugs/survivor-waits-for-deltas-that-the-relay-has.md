# After `restore` with a survivor that lacks unstored batches, nothing is stored again and it stays `joining`, though the relay has them all

**Status:** fixed

**Found by** a model that tested the core against a record of requests.

**Trigger** Several faults. The store is away for longer than a cycle of compaction. One ledger disk is lost and refills. The other two machines are then lost, the store returns, and the operator runs `restore`.

**How it shows** `restore` gives up the others, waits two minutes and exits 1 with "the others take no batch yet", which is false: a PUT is saved. The survivor stays at "copying the deltas that a restart or the store needs", and `stored` stays at 3. It has deltas from 164, and the relay from 0. The relay drops them after 4,096 batches, and then only the exchange's files have them. A second `restore` with the survivor stopped mends it, but nothing says so.

**Cause** `continue_log` (`crates/admin/src/backup/restore/succession.rs`) does not check that the store and the survivors together have every delta. A ledger node asks only ledger nodes for one (`Sources::Ledgers`, `crates/ledger/src/node/history.rs`). And `has_peers` is fixed at the start, so a lone survivor waits in `uncopied` for peers that are gone. `refilled-nodes-never-copy-the-stores-queue` is why it lacks them, but a loss in mid-refill should do the same.

**Fix** The script passed once refilled nodes copied the queue, but any other loss of a queued delta did the same. A ledger node now asks the relays for a delta that it must store and that no ledger node gives, and takes it only under its own header. It also reads from the current roster whether it has peers.

**Left** It asks only once the store answers. By then a relay may have dropped the delta.

**Test** `a_survivor_stores_a_delta_that_only_a_relay_has` in `crates/rootbook/tests/operations/store_away.rs`.
