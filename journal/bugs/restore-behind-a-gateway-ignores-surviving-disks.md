# Behind a gateway, `restore` passed over a surviving disk

**Found by** a model that tested the operator's tools.

**How it showed.** With a TCP proxy in `exchange/addresses.toml` and `seen` lost, `restore` exited 0 two batches short of the disk in
`c/ledger-1/data`, and the next batch number was signed again.

**Cause.** A disk was passed over if its node seemed to run. That test dialled the gateway, which takes every call, while the test that
refuses a running node dialled the roster's address. The fix to `retire-through-a-gateway-shuts-out-a-node` had made the two differ.

**Fix.** No disk is passed over. If its node runs, `restore` refuses at once, by the one test that is left.

**Test.** `crates/rootbook/tests/operations/restore_faults.rs`, `a_disk_is_read_though_the_gateway_to_its_node_takes_calls`.
