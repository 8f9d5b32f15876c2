# Another program on a node's port blocked its move before the first start

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** After `init`, a web server had ledger-1's port. `move` refused to give the node another: "there is no word from ledger-1".

**Cause.** Since the fix to `no-data-folder-never-counts-as-started`, any failed handshake showed that the cluster runs.

**Fix.** An answer that is not TLS shows nothing.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `another_program_on_a_nodes_port_does_not_pass_for_a_cluster_that_has_started`.

**Cost.** A TLS server on that port needed [a second fix](tls-server-blocks-a-move-before-the-start.md).
