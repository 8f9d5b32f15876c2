# A TLS server on a node's port blocked its move before the first start

**Found by** a model that fixed [the same for plain servers](taken-port-blocks-a-move-before-the-start.md), as what that fix left.

**How it showed.** After `init`, an HTTPS server had ledger-1's port. `move` refused to give the node another.

**Cause.** Its unknown certificate looked like that of the cluster after a change of authority.

**Fix.** Members offer only Ed25519 when they call, which is all that they ever accepted. A server that refuses that, or TLS 1.3, is no member.

**Test.** `crates/rpc/src/tls.rs`, `a_web_server_is_told_from_a_member_under_another_authority`.

**Cost.** A server with an Ed25519 certificate, such as another Rootbook cluster, still blocks the move. An old copy of the folder sees its own cluster just so, and must not change it. Stop that server, or run `init` again.
