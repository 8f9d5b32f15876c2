# Running nodes forget a confirmed pin when the store goes back, and delete its batch

**Found by** a model that tried the known issues.

**How it showed.** The store went back to just before a `pin`, with the anchor in etcd. The keeper took up the older policy, and the batch expired.

**Cause.** The policy was only in the store. A node that found it put back dropped the newer one that it held.

**Fix.** Each ledger node keeps, in `data/promised`, the last edition that changed the pins or the retention. The node that takes a command writes that before it confirms. If the store's chain lacks that edition, the node gives the longer retention and each missing pin again. It does so before any command, tick or rise of the floor of its own, and whenever it sees another edition.

**Second fix.** At first the older policy still applied while no node that knew the command ran, and the other nodes learnt it only within three seconds. Now (`crates/ledger/src/storing/promises.rs`):

- A pin or retention is confirmed only once most voters have it on disk.
- Before the floor rises or a pin's term ends, the keeper has most voters hold their copies against the store.
- A process counts towards those only once it has itself heard every ledger node. That covers disks going back with the store.
- `restore` gives the store what the disks that it replaces knew.

Asking every node before each expiry would be simpler, but one dead node would then fill the store. Putting the commands in the log would not survive a restore, or most disks going back on an idle ledger.

**What is left.** It only ever keeps more: a forgotten `unpin` or shorter retention must be repeated, and a node that was down all along may bring back a pin that was ended since.

**Third fix.** A restarted process at first took a running peer's word for a node that was down. That lost a pin if the peer had yet to see it, and the restarted node's disk was old. Those two cannot tell that from a plain restart beside a dead node, so now they wait in both cases.

**Cost.** One more read for each new edition, and a small synced file for each command. `pin` and `retention --keep` need most ledger nodes. If one of three restarts while another is down, nothing expires until it is back or removed, and `status` says so.

**Test.** `crates/ledger/tests/cluster/forgetful_store.rs`: `a_pin_and_a_longer_retention_outlast_a_put_back_with_or_without_a_restart`, `a_pin_outlasts_a_put_back_though_the_one_disk_that_knows_it_is_down`, `a_pin_outlasts_a_put_back_though_one_node_that_saved_it_is_down_and_the_other_is_old` and `a_pin_outlasts_a_put_back_and_the_death_of_the_node_that_has_just_confirmed_it`. `crates/rootbook/tests/commands/holds.rs`: `a_restore_keeps_a_pin_that_only_the_disk_which_it_replaces_has`.
