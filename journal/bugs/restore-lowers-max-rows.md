# `restore` lowers the limit on rows if the anchor is lost and the cluster folder is old

**Status:** open

**Found by** a model that followed up an earlier tester's lead.

**Trigger** The limit is raised. The ledger nodes and the anchor are lost, and the restore runs in a copy of the cluster folder on which `max-rows` was never run.

**How it shows** The repeat of a saved batch above the old limit gets `unknown`, with "too many rows".

**Cause** Only the anchor, the logs and `exchange.toml` keep the limit.

**The right result** The limit never falls.

**A way out** Keep it in the store too. That was not tried. The proof servers' `largest_batch` would be a guess, since it may be set higher than the limit.

**Test** `testing/known/admitted/restore-lowers-max-rows.py`, expected to fail.
