# After `retire --stolen`, an idle ledger could wait for an auditor that waited for it

**Found by** a model that reviewed [the rule for misled relays](misled-relay-answers-with-a-thiefs-books.md), which caused it.

**How it showed** The handover was the newest batch, an auditor was emptied, and most ledger nodes restarted. No batch was saved until `dismiss`.

**Cause** The ledger waited for the empty witness, which can join only from a relay that has a batch under the new key.

**Fix** The auditors' rule stays, and the spec now states it. The rollback check does not wait for an empty auditor while the relays hold our history only up to a stolen key's handover, and the node holds that handover. With no stolen key, that auditor would refill from one of those relays and show its header, so the ledger goes on in no state in which it would not have then. Silent auditors, and a relay with a thief's header, are awaited as before. `restore` is unchanged.

**Not chosen** Believing the handover is unsafe, since a thief can sign one to the true new key. Refusing `retire --stolen` until the next batch would keep a thief's certificates valid for longer. An auditor that reported the header it had refused could pass a thief's on to the ledger, and all three auditors would have to change.

**Test** `crates/rootbook/tests/operations/leaked_keys.rs`, `a_ledger_that_ends_at_a_stolen_keys_handover_restarts_with_an_emptied_auditor`. The bounds are in `crates/ledger/src/rollback/rule/tests.rs`.

**Cost** The emptied auditor still joins only after the next batch. The ledger nodes need the `trust.json` of `retire --stolen`.
