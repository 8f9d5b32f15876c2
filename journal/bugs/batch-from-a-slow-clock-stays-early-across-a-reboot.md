# A batch that closed under a slow clock stays dated early across a reboot

**Status:** open

**Found by** a model, as a limit of [correcting close times](../correcting-close-times.md).

**How it shows** A file is spooled while the clock is an hour slow. The machine reboots, and the spool is drained under a right clock. The signed header is early.

**Cause** A time is corrected by its age on the steady clock, which starts again at a boot and means nothing on another machine.

**Test** `testing/known/admitted/batch-from-a-slow-clock-stays-early-across-a-reboot.py`, expected to fail.
