# `follow` needs the store to start, so roots stop, and it blames the ledger's batch

**Found by** a model that tested the clients and connectors.

**Trigger** A fast database clock, which otherwise does no harm and so may last; an outage of the store; and a restart of `follow`. Any other cause of a moved time should do too, such as a clock that was set back (not run).

**How it shows** If the database's clock is over 5 s fast, `follow` cannot restart while the store is away, so roots stop, and it blames the ledger's batch.

**Cause** Clients/postgres/follow runs `reconcile` whenever the header's time is not the database's, and `Cluster::reconcile` (crates/admin/src/reconcile/mod.rs) opens the store, though the dump's root and the newest header would settle it.

**Fix** `reconcile --unstored` takes the batch's table from a feed server, and opens the store only to list differences. At first plain `reconcile` did so, which [lost batches](step-5-frees-changes-that-are-not-stored.md).

**Test** `a_dump_agrees_with_a_recent_batch_that_the_store_cannot_give_only_if_that_is_asked_for` in `crates/rootbook/tests/commands/reconcile.rs`, seen to fail without the fix.
