# On a slow ledger, a proof server could not restart while the ledger was down

**Found by** a model that tested the core.

**How it showed** The batches since a proof server's segments spanned more than the relays' retention. With the ledger down, it restarted and answered 503 to everything.

**Cause** It kept no deltas, and relays drop them by age alone. Only ledger nodes keep those since their segments.

**Fix** A proof server copies the deltas since its oldest segment to `data/deltas/`, once they span a day or no relay lists the oldest. A restart reads them before it asks the feed.

**Designs that were dropped** Relays that keep a fixed count, or all that proof servers need, would keep deltas past `keep_ms`. Compaction by time cannot pass the latest 100 roots.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_server_restarts_without_the_ledger_though_the_relay_has_dropped_its_deltas`.

**Cost** On such a ledger, a proof server fetches each delta twice, and keeps about 700 whole. On any other, it asks the relays for their lists of deltas every 2 to 60 seconds.

**Left open** An empty proof server needs the same deltas, and does not ask another for them. That was not tried.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): an empty proof server gets its pieces and deltas from there, through a relay.
