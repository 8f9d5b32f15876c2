# An auditor that left a group took the desk's old receipts away

**Found by** a model that read the code behind those finds, and then showed it on real processes.

**How it showed** After `control apply` moved a demanded group to another auditor, the desk got no receipt for old batches.

**Cause** A member works the earlier files out from its trust file, which noted earlier demands and not earlier groups.

**Fix** The trust file notes the terms, and gives the auditor the group `left-after-N-group-G`.

**Test** `the_desk_gives_receipts_that_rest_on_an_auditor_that_has_left_a_group`, in `crates/rootbook/tests/operations/past_terms.rs`.

**Cost** One more group for each that is left. A group that was left under 0.4.0 is noted by the next `control apply`, from the file in `earlier-trust/`.
