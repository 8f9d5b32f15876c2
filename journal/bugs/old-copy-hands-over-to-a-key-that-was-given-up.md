# An old copy handed over to a key that was given up

**Found by** a model that tested members and keys at 0.4.0.

**How it showed** A copy of the folder was taken between `signing-key add` and `add --replace`. Much later, `signing-key change` there put the key that may have leaked in force.

**Cause** A key file that the trust file lacked meant that a change was under way.

**Fix** The record [names the newest key](signing-key-changes-with-nobodys-signature.md), and goes on doing so. No command names one with that number or a lower one, and the leader takes no other.

**Test** `an_old_copy_cannot_hand_over_to_a_key_that_was_given_up`, in `crates/rootbook/tests/operations/leftovers.rs`.

**Cost** None.
