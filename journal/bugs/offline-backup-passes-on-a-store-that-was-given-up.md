# `backup --offline` succeeds on a store that was given up

**Status:** open

**Found by** a model that fixed other faults of backups.

**How it shows** The store's volume is away, and is given up with `anchor found --lost --gone`. It comes back, and a machine with the old `store.toml` goes on making backups of it, which exit 0 and lack every later batch.

**Cause** It is what [the earlier fix](offline-backup-stays-on-the-old-store.md) leaves. Neither the old store nor its anchor took a write, so both are byte for byte those of an idle ledger, and `--offline` asks no node.

**Test** `testing/known/operator/offline-backup-passes-on-a-store-that-was-given-up.py`, expected to fail.
