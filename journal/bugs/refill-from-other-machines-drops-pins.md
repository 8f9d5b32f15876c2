# The steps for a lost store drop pins, if the ledger's disks are on other machines

**Status:** open

**Found by** a model that tested the core.

**How it shows** Every command exits 0 with no warning, and every batch is kept. But a pin from after the last backup is gone, and the retention has fallen.

**Cause** `data/promised` is read only by a running node, and by `restore` for disks in the cluster folder. `upgrade --node --ahead` never sends it.

**Test** `testing/known/operator/refill-from-other-machines-drops-pins.py`, expected to fail.
