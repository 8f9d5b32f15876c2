# A stolen auditor could not be revoked by one person, or with the anchor away

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** With four auditors and a demand of two, `auditor revoke --stolen` asked for a second person, or for the anchor. The key went on counting.

**Cause** The revocation postponed the newest auditor, and so noted earlier terms. Any new term counted as a weakening.

**Fix** To note the terms that were in force is [no weakening](../past-terms.md).

**Test** `one_person_revokes_a_stolen_auditor_whose_seat_another_shares`, in `crates/rootbook/tests/operations/past_terms.rs`.

**Cost** Servers of 0.4.0 still refuse it while the anchor is away.
