# `check` passes a log file that was cut short

**Status:** open, and no fix was tried.

**Found by** a model that tested the operator's tools.

**How it showed** A stopped node's only log file was emptied, or cut among its records, and `check` said "No damage". So it did for a relay's emptied cosignatures and an auditor's emptied `headers/000`. By reading, `restore` takes such a log for whole too.

**Cause** No file records how long a log file is. Its size is a setting that may change, and a crash while it is made leaves a short one.

**Test** `testing/known/known-followers/check-passes-a-cut-log.py`, expected to fail.
