# Raising the demand for cosigners fails older receipts

**Status:** open

**Found by** a model that read the journal for what it left open.

**How it showed** A receipt with one cosigner failed under the trust file that was published after `--require 2`. It still verifies with the trust file of its day.

**Cause** A requirement holds for every batch.

**Why no fix is possible in this format** A requirement would need a first batch, and released verifiers refuse a trust file with any new field. Leaving the demand low instead would let two sets of auditors cosign different roots.

**Test** `testing/known/limits/stricter-trust-file-fails-old-receipts.py`, expected to fail.
