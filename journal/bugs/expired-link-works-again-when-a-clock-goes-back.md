# An expired link works again when a proof server's clock goes back

**Status:** fixed

**Found by** a model that reviewed the check of tokens.

**How it showed** A link that had got 401 showed its balance again once that server's clock was set back.

**Cause** A token's age went by that clock alone, and the server remembered nothing.

**Fix** A link must be current by the ledger nodes' clocks and the newest header too. The server [keeps on disk](../link-ages.md#what-has-ended-stays-ended) up to when links have ended, for when every clock goes back.

**Cost** A small synced write every 2 s, while links expire. If all clocks go back by more than a link lasts, new links get 503 until they have caught up.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `an_expired_link_stays_so_when_every_clock_goes_back_and_after_a_restart`.
