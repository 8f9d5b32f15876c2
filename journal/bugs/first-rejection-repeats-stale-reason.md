# A ledger's first rejection was repeated when no longer true

**Found by** a model that tested the commit path.

**How it showed** The same PUT kept getting `not_after`, with an old last id.

**Cause** Ticket 0 is both the first true ticket and the mark of a stopped call.

**Fix** The leader answers a stopped PUT with `fenced`, unless its id is saved, too low or too high.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_put_is_not_told_the_old_reason_of_the_first_command`.
