# A folder from `init --no-data` never counted as started

**Found by** a model that tested the operator's tools.

**How it showed.** From an old copy whose key the servers refused, `auditor enrol` exited 0 and said to publish a trust file in which stolen keys counted again.

**Cause.** Members may be added with no server in reach while the folder still has what `init` wrote for the first start. With `--no-data` that is
`genesis.json`, which the manual never said to remove from `c`. And a server that refused the folder's key counted as silent.

**Fix.** A refusal, or a handshake that fails on a key or certificate, shows that the cluster runs. The manual's step that removes `c/*/data` after the
first start removes `genesis.json` too. A copy that still has either, and can reach no server at all, cannot tell that it is old: every server
refuses the roster that it makes.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `a_copy_that_the_servers_refuse_does_not_pass_for_a_cluster_that_has_never_started`.
