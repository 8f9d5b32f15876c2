# A stolen auditor was revoked after a batch that was yet to come

**Found by** a model that followed up suspicions about 0.4.0.

**How it showed** `--stolen --last-batch 1043`, an id, was taken at batch 3, and the stolen key counted for 1,040 more.

**Cause** Nothing held the number against the ledger.

**Fix** It is refused if the ledger answers with a lower one.

**Test** `one_person_revokes_a_stolen_auditor_whose_seat_another_shares`, in `crates/rootbook/tests/operations/past_terms.rs`.

**Cost** Up to 3 s while the ledger is silent, and the number is then taken as given.
