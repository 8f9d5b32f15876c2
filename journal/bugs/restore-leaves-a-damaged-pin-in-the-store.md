# `restore BACKUP` leaves a pin's damaged snapshot in the store

**Status:** open

**Found by** a model that fixed other faults of backups.

**How it shows** One bit flips in the store's snapshot of an old pin. `restore` from a backup that has it sound exits 0, and `rebuild` of that batch then fails. A snapshot that was lost does come back.

**Cause** A restore [compares the store's older objects by name](../what-a-backup-keeps.md#what-a-restore-takes), since reading them all would keep the ledger down.

**The way on** `check --store` names the object, which can be [copied from the backup](../../docs/disasters.md#an-object-in-the-store).

**Test** `testing/known/operator/restore-leaves-a-damaged-pin-in-the-store.py`, expected to fail.
