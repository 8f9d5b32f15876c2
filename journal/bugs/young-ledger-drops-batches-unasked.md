# In a ledger's first hour, a shorter retention removes batches without `--drop-older`

**Status:** fixed

**Found by** a model that held the manual's promises against each other.

**How it showed.** On a new ledger with 300 batches, `retention --keep 1s` asked nothing, and the first 200 were gone within seconds.

**Cause.** `require_nothing_goes` in `crates/rootbook/src/commands/past/pins.rs` took a ledger that had run for under an hour for a trial. The changelog of `19374bec` makes no such exception.

**Fix.** The exception is gone.

**Cost.** A script that gives a new ledger of over 100 batches a retention of about two hours or less needs `--drop-older`.

**Test.** `crates/rootbook/tests/commands/holds.rs`: `a_mistaken_retention_loses_nothing_that_a_backup_has`.
