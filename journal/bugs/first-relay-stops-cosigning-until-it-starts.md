# Adding the first relay stopped cosigning until it ran

**Found by** a model that followed up other testers' leads.

**How it showed** After `relay add` on a cluster with none, every auditor showed as down, and new batches had no receipts.

**Cause** The relays were the only feed servers as soon as the roster listed one.

**Fix** A process that has known the cluster without a relay keeps the ledger nodes as feed servers too, until it first reaches a relay. `status` asks both for the auditors' reports.

**Test** `crates/rpc/tests/rpc/calls.rs`, `the_ledger_nodes_stay_feed_servers_until_the_first_relay_answers`.

## After a restart

An auditor or proof server that restarted before the relay ran had forgotten that. The roster cannot say that a relay is yet to start, since released followers refuse unknown fields. To fall back at every start would send all auditors to the ledger nodes whenever the relays are down.

**Fix** A follower keeps `data/no-relay-yet` for as long as the ledger nodes are its feed servers, and starts with them if that file is there.

**Test** `crates/rootbook/tests/operations/members.rs`, `followers_that_restart_before_the_first_relay_runs_still_give_receipts`.

**Cost** One empty file. A follower that starts with an empty `data/` in that time waits for the relay.
