# `restore` lowers the limit on rows if the anchor is lost and the cluster folder is old

**Status:** fixed, unless the store is lost too

**Found by** a model that followed up an earlier tester's lead.

**Trigger** The limit is raised. The ledger nodes and the anchor are lost, and the restore runs in a copy of the cluster folder on which `max-rows` was never run.

**How it shows** The repeat of a saved batch above the old limit gets `unknown`, with "too many rows".

**Cause** Only the anchor, the logs and `exchange.toml` keep the limit.

**The right result** The limit never falls.

**Fix** `max-rows N` writes `forever/max-rows/N` in the store once the ledger has that limit. A move of the store takes it along, and a restore takes the highest. The proof servers' `largest_batch` would be a guess, since it may be set higher than the limit.

**Left** Backups do not have the object. Nor does a store whose limit was raised by an earlier release, through the route alone, or while the command could not reach it, which it then says. Running `max-rows N` again writes it.

**Cost** One listing in a restore or a move, and up to 10 s of `max-rows` if the store is away.

**Test** `a_raised_limit_outlives_a_moved_store_and_a_lost_anchor` in `crates/rootbook/tests/operations/max_rows.rs`.

**Test of what is left** `testing/known/admitted/restore-from-a-backup-lowers-max-rows.py`, expected to fail.
