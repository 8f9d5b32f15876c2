# A cluster folder from before a move of the store could not follow it

**Found by** a test, once `anchor found --store` copied the history.

**How it showed.** The command that the refusal advised failed with "the source lacks the copy's batch 2".

**Cause.** It copied the old store to the next again, and the ledger had gone on there.

**Fix.** If the old anchor is closed already, the next store may be ahead. The closed anchor's `successor` still decides which store that is.

**Test.** `operations/harmed_anchors.rs`: `machines_that_go_back_to_before_a_move_of_the_anchor_are_led_to_the_next`.
