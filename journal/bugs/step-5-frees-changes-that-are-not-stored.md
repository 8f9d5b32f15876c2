# The PostgreSQL recipe's daily step frees changes that are not stored

**Status:** fixed

**Found by** a model that tested the clients and connectors.

**How it shows** Step 5 runs while the store is away, and frees the newest saved batches' changes. If the servers' disks are then lost, `restore` asks for those batches' files, and the recipe cannot write them.

**Cause** A regression, in no release. [So that `follow` could start without the store](follow-cannot-restart-while-the-store-is-away.md), `reconcile` no longer read it. That reading was the step's only guard.

**Fix** `reconcile` needs the store again, since jobs that were copied from a released page rely on that. `follow` and `mend` give it `--unstored`.

One stored batch does not show that those before it are stored. So the step now also frees nothing past `stored_id`.

**Test** `a_dump_agrees_with_a_recent_batch_that_the_store_cannot_give_only_if_that_is_asked_for` in `crates/rootbook/tests/commands/reconcile.rs`.

**Cost** None.
