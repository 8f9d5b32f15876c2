# Silent ledger nodes held up an empty proof server, and questions about the past

**Found by** a model that tested the core.

**How it showed** With five ledger nodes paused, an empty proof server proved nothing for minutes beside a sound one, and `totals --batch` gave nothing in three minutes. Each took a second if the nodes refused connections.

**Cause** For each slice, the request for a piece waited ten seconds for every relay and ledger node in turn.

**Fix** A proof server asks another proof server as well, once the feed is three seconds late. A rebuild that has a base waits five seconds for a nearer piece, and then asks for no more.

**Test** `crates/rootbook/tests/commands/past/outages.rs`: `an_empty_server_does_not_wait_for_a_silent_ledger` and `a_rebuild_from_a_far_base_does_not_wait_for_a_silent_ledger`.

**Cost** The empty server still waits three seconds for every eight slices, 26 s in the tester's script. With a ledger that is only slow, a rebuild may replay from the daily pin where a piece would have been nearer.
