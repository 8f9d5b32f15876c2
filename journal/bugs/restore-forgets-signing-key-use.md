# A restore forgets a confirmed `signing-key use`

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it shows** Every ledger disk is lost between that command and the next batch. After `restore`, no batch hands over and nothing warns, until `retire` refuses.

**Cause** A new log took its next key from the newest header. The anchor had the change, but in a slot that nobody read again.

**Fix** Each slot carries the key that is due until a batch follows, as it carries the limit on rows. A new log takes it from its marker, whether `restore` or a survivor starts that log.

It does so only if the nodes have that key, and it is later than the one in force. A handover to a lost key would end the chain, and an anchor that went back may name a key that has been retired since.

**Not covered** If the anchor is lost too, or an earlier release wrote the slots, nothing shows whether `use` followed `add`. `restore` then says to run it.

**Test** `the_first_batch_after_a_restore_makes_the_handover_that_was_due` and `no_batch_hands_over_to_a_key_that_was_lost_with_the_ledger` in `crates/rootbook/tests/operations/after_restores.rs`.

**Cost** Slots have the field `due_key_before` between `use` and the next batch. Earlier releases pass over it.
