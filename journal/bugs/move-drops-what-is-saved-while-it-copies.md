# A move left behind what was confirmed while it copied

**Found by** a model that tested the operator's tools.

**How it showed** Ledger nodes started during the copy. The move exited 0, and a pin and a retention were gone.

**Cause** It checked once that the nodes were stopped, copied once, and only then closed the anchor.

**Fix** It checks again after the copy, and copies again once the anchor is closed. A node that is out of its reach confirms a change of the policy only if it finds the anchor open afterwards, so the second copy has all that was confirmed.

**Cost** `pin`, `unpin` and `retention --keep` fail while the anchor is away.

**Test** `a_move_takes_along_what_was_confirmed_while_it_copied` in `crates/rootbook/tests/operations/backups_in_use.rs`, and `no_pin_is_confirmed_once_the_anchor_is_closed` in `crates/ledger/tests/cluster/anchor.rs`.
