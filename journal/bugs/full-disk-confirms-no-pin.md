# On a full disk no pin is confirmed, and after that no shorter retention

**Status:** fixed, but for what is left

**Found by** a model that tested stores and disks. It came with [the fix for a store that goes back](put-back-store-lets-a-pinned-batch-expire.md).

**How it showed** With the default layout's one disk full, `pin` exited 1, and then so did the retention that would free room, though the store took both.

**Cause** A command is confirmed once most ledger nodes have `data/promised` anew, and that needed a draft.

**Fix** The file has a twin, and both have 16 KiB of padding. On a full disk they are written over in turn. A retention now waits only for itself to be on disk, which a shorter one already is.

**What is left** A file system that copies on write may refuse that too, and a pin is then not confirmed.

**Test** `crates/ledger/tests/cluster/forgetful_store.rs`: `pins_are_confirmed_and_kept_on_a_full_disk`.

**Test of what is left** `testing/known/operator/full-btrfs-confirms-no-pin.py`, expected to fail.
