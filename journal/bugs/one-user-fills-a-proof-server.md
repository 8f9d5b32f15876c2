# One user could fill a proof server

**Found by** a model that read the journal.

**How it showed** One address held every connection of the public port, and all other users got 503. The limits on requests could be filled in the same way.

**Cause** No limit knew who was calling.

**Fix** A user is an IPv4 address or an IPv6 /64. On a full port, the user with most connections loses its oldest to a caller who has under half as many. Each limit on requests lets in a quarter more, from users who hold under a 64th of it.

**Test** `crates/rpc/tests/rpc/limits.rs`, `a_user_who_holds_every_connection_makes_way_for_another`, and `crates/follower/src/prover/gate.rs`, `one_user_who_fills_it_keeps_no_other_out_and_a_crowd_has_a_limit_too`.

**Cost** A lock for each request once a limit is half reached. Behind a proxy all users have one address, so the proxy must limit them. A flood from many addresses still fills the server.
