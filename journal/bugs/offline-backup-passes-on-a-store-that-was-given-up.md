# `backup --offline` succeeds on a store that was given up

**Status:** fixed, where a ledger node can be reached

**Found by** a model that fixed other faults of backups.

**How it shows** The store's volume is away, and is given up with `anchor found --lost --gone`. It comes back, and a machine with the old `store.toml` goes on making backups of it, which exit 0 and lack every later batch.

**Cause** It is what [the earlier fix](offline-backup-stays-on-the-old-store.md) leaves. Neither the old store nor its anchor took a write, so both are byte for byte those of an idle ledger, and `--offline` asks no node.

**Fix** Before it copies, an offline run asks the ledger nodes how far they have stored. It fails if the store that it reads ends before that. No node need answer.

**Cost** Up to 2 s a run if a node is silent.

**Left** With no ledger node in reach, nothing on that machine differs from an idle ledger, so no program can tell. Such runs do not clear the alert on the backup's age. `--follow` asks once an hour.

**Test** `an_offline_backup_of_a_store_that_was_given_up_fails_if_a_ledger_node_answers` in `crates/rootbook/tests/operations/backups_in_use.rs`.

**Test of what is left** `testing/known/operator/offline-backup-with-no-node-passes-on-a-store-that-was-given-up.py`, expected to fail.
