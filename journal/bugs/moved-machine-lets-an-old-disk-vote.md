# A machine that `move` replaced lets one old disk lose saved batches

**Found by** a model that tested changes of members (`members`).

**How it showed.** ledger-2 was moved, and its old machine ran on. When ledger-3's folder was put back to before the move, the old machine answered its recovery as ledger-2. A saved id was then called rejected, and a batch got a second root.

**Cause.** `move` changed only the roster, and the old machine could fetch none, since no server took its key.

**Fix.** The command offers the new roster to the old address first, and each server that held the former roster goes on offering it until it is taken (`client/src/folder/old_machines.rs`). A server exits once the roster lists another key for it, and cannot start again.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_moved_machine_stops_even_if_it_was_paused_and_cannot_start_again`.

**Cost.** A machine that no server reaches before they have all restarted is never told, but [does not count in recovery](untold-old-machine-counts-in-recovery.md). Until it is told, each server dials its address once a second.
