# An older proof server that was down honours ended links

**Status:** fixed

**Found by** a model that followed up suspicions from reading the code.

**How it showed** A proof server of `76499c28` was stopped during `links --last`. It came back `ready`, and showed new balances to a link with no token.

**Cause** The command took silence for a new release, and feed servers fed any proof server.

**Fix** Where links expire, a feed server asks a proof server for control records before it gives it the head or a stream. One that knows no such route is refused, and so stays `joining` and answers no user. That also covers a server that is taken back to such a release.

**Cost** One call back for each head or stream. A feed server that cannot reach the proof server's own port within half a second feeds it all the same, and so does one of 0.4.0.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `where_links_expire_a_proof_server_that_follows_no_records_is_not_fed`.
