# `backup --offline` succeeds on a store that was given up

**Found by** a model that fixed other faults of backups.

**How it shows** The store's volume is away, and is given up with `anchor found --lost --gone`. It comes back, and a machine with the old `store.toml` goes on making backups of it, which exit 0 and lack every later batch.

**Cause** It is what [the earlier fix](offline-backup-stays-on-the-old-store.md) leaves. Neither the old store nor its anchor took a write, so both are byte for byte those of an idle ledger, and `--offline` asks no node.

**First fix** Before it copies, an offline run asks the ledger nodes how far they have stored. It fails if the store that it reads ends before that. With no node in reach it still succeeded, on the ground that no program can tell such a store from an idle ledger's.

**Fix** It need not tell: "copied, and not confirmed" is true of both. The run copies and checks everything, and then exits 1 unless a ledger node that is `ready` has answered. `--last-saved-id` stands in for that. It must equal the store's last id, so that no timer can carry it for ever. `--follow` asks once an hour, and warns.

**Cost** Up to 2 s a run if a node is silent, and one flag while the ledger is stopped.

**Test** `an_offline_backup_of_a_store_that_was_given_up_fails` in `crates/rootbook/tests/operations/backups_in_use.rs`.
