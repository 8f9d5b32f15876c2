# `check` says that an auditor repairs an older header

**Status:** open, and no fix has been tried.

**Found by** a model that reviewed [the check of those headers](check-skips-an-auditors-headers.md).

**How it showed** A bit flipped in a header of 300 batches ago. `check` said that the node would repair itself, and still failed after a run.

**Cause** An auditor writes only its recent headers again.

**Test** `testing/known/review-tools/check-says-an-old-header-repairs-itself.py`, expected to fail.
