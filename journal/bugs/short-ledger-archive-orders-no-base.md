# A base went by the ledger node's own archive

**Found by** a model that tested the operator's tools. The model that fixed it found the same mistake in `unpin`.

**How it showed** Ledger nodes kept one day of deltas, and the relay eight. Every pin was lost in a restore. No base was ordered, so batches saved afterwards could not be rebuilt, though the relay had their deltas. With two days, the base ended six days before the relay's deltas. A relay with a longer archive than the default outlasted it too.

**Cause** A ledger node cuts `pins.keep_ms` to its own archive less a period. That is right for its own copies of the daily pins, but it also dated the orders for bases, which every node follows. `unpin` read the same figure from the catalogs.

**Fix** A feed server states its `archive.keep_ms` in a header of its answer to `GET /v1/deltas`, which both already asked for. A base goes by the longest, within the ledger node's uncut `pins.keep_ms`, which its catalog now states. A server that does not say counts as the default. If none keeps a period, no base is ordered, as before. Since bases may now differ in length, one whose deltas were dropped holds up the next only if it ends exactly when that one would.

**Not chosen** The uncut `pins.keep_ms` alone keeps a base for 36 days in place of eight by default, and 36 bases where the archives are too small. `GET /v1/inventory` has the figure, but workers and the exchange may not ask for it, and it reads much more.

**Tests** `crates/rootbook/tests/commands/past/new_bases.rs`: `a_base_lasts_as_long_as_the_longest_archive` and `unpin_keeps_a_base_for_the_longest_archive`. Both fail without the fix.

**Cost** None with default settings. A ledger node with a short archive now keeps bases for as long as the longest archive. If that is set long but has too little room for a day, there is one base a day, up to 36. While a feed server is silent, a cluster that keeps no deltas may order one a day, for eight days each.

**Limits** An order is dated once. It is not lengthened if `keep_ms` is raised later, or if the longest archive was silent then. Past 36 days, `pins.keep_ms` must be raised on the ledger nodes too. A short-lived daily pin of a ledger node still counts as a base, and proof servers must copy it before it ends.
