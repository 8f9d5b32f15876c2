# An auditor whose history was closed stood in for another

**Found by** a model that read the code. The model that fixed it showed it on real processes.

**How it showed** Syncs of one auditor's archive failed with EIO, and it went on cosigning. 300 batches later, `can-stop` agreed for the only auditor that could rebuild them.

**Cause** Only an open history updated `unbroken_from`. While it could not be opened again, reports repeated the last value.

**Fix** A failure of the recorder takes `unbroken_from` out of the reports until the history is open again. `history_from` stays, so the auditor's own files still count as something to lose.

**Test** `crates/rootbook/tests/commands/past/own_history.rs`: `an_auditor_that_cannot_open_its_history_again_stands_in_for_no_other`.

**Cost** None.
