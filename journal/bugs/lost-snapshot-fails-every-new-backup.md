# A damaged snapshot that no backup has fails every new backup

**Status:** open

**Found by** a model that fixed other faults of backups.

**How it shows** One bit flips in the store's only snapshot, and a ledger node makes up for it with a later one. Each backup [takes that one](backup-ignores-the-snapshot-that-made-up.md), and still exits 1 until the damaged one expires.

**Cause** The batches before the later snapshot are in neither place, and no command gives them up.

**Test** `testing/known/operator/lost-snapshot-fails-every-new-backup.py`, expected to fail.
