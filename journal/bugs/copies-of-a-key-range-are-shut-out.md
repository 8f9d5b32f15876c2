# Copies of a proof server with a key range run out of connections to the other range

**Status:** fixed

**Found by** a model that tested the followers.

**Trigger** Plain use: two key ranges, and 20 copies of one server's folder, as "Serving a crowd" advises. Each has the 16 event loops that a machine of 16 cores gets by default.

**How it shows** 168 of 640 proofs of the other range get 503, "no server for that key range answers", one request at a time. The holder is up and idle, and every copy passes `/readyz`. By arithmetic, nine copies of 32 cores are enough.

**Cause** `crates/follower/src/prover/routing/holders.rs` keeps one connection to each holder for each thread, and never closes an idle one. The copies share one key, and so one member's 256 connections (`crates/rpc/src/server.rs`). The manual counts only those to ledger nodes.

**Fix** On a proof server's members' port, a proof server's key may hold half of the connections, which is 8,192: 128 copies with 64 event loops each. The port's last quarter is still kept for members that hold few. One connection for each copy would also do, but each answer would then wake another thread.

**Test** `crates/follower/src/prover/tests/ranges.rs`: `a_holder_has_connections_for_many_copies_of_another_server`.
