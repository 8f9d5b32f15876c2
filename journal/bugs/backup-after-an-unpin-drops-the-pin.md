# A backup between a mistaken `unpin` and a restore drops the pin

**Status:** open

**Found by** a model that fixed [the case with no backup in between](restore-leaves-out-a-pin-of-a-kept-batch.md), and seen by one that tested that fix.

**How it shows** The retention still keeps the batch. Neither `backup` nor `restore` warns, and `pins` lacks it afterwards.

**Cause** A backup notes an `unpin` only of a batch that is past the retention, and a restore asks again only for the pins of the backup's newest edition.

**Test** `testing/known/operator/backup-after-an-unpin-drops-the-pin.py`, expected to fail.
