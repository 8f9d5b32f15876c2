# After a lost store, `limits --approvals` hid an approval that was in force

**Found by** a model that tested the suspicions left by the last release.

**How it showed** The list said "No batch has been approved", and the approved rows then passed their limit.

**Cause** The list went by the store, and the ledger by its log.

**Fix** The leader's status has the ids that have an approval, and the list ends with those. It names each that the store has lost, and says so if no leader answers. Auditors are not shown them.

**Left** Who gave a lost approval, and when, is lost with the store. The log never had that.

**Test** `the_approvals_in_force_are_listed_after_a_lost_store_and_not_after_a_restore` in `crates/rootbook/tests/commands/limits.rs`.

**Cost** Up to 2 s if a ledger node is silent.
