# After a lost store, `restore` drops rosters and trust files that the disks had

**Status:** open

**Found by** a model that tested the core.

**How it shows** `anchor found --lost` and `restore BACKUP` exit 0 with no warning. Those from after the backup are gone, but for the newest.

**Cause** Only a running node reads `data/papers/`. `restore` saves an old disk's pins and cosignatures, and not those.

**Test** `testing/known/operator/restore-drops-the-disks-rosters-and-trust-files.py`, expected to fail.
