# After a restart, links from just after a longer time get 503

**Status:** fixed

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md). No release had it.

**How it showed** A link was issued at once after `links --last 1day`. After an ordinary restart it got 503, with every clock right.

**Cause** A start doubted the links of the 4 s after its saved mark. Under a longer time that mark stands still, so those were not about to expire.

**Fix** A start doubts the time instead: it may be 4 s past the one that was saved.

**Cost** None.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `a_longer_time_revives_no_link_and_a_restart_ends_none`.
