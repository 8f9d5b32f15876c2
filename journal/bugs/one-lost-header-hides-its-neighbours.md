# One header that every peer lacks hides its neighbours

**Status:** open, and not tried.

**Found by** a model that tested the fixes to ledger nodes.

**How it showed.** One old header was damaged on all three ledger nodes, and no relay had it. An emptied node then said `ready` without the headers around it, which its peers had.

**Cause.** `fill_headers` in `crates/feed/src/archive/repair.rs` keeps nothing unless it gets the whole gap, and `repair_headers` stops at its first failure.
A fix must go round the hole in few calls, since each miss makes the peer queue a repair of its own.

**Test.** `testing/known/commit/one-lost-header-hides-its-neighbours.py`, which is expected to fail.
