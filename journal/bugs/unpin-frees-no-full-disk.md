# `unpin` frees nothing on a full disk

**Found by** a model that tested the core.

**How it showed.** A proof server's disk was full of ordered pins. `unpin` exited 0, and that server kept their files for good.

**Cause.** A node chose what to keep by the orders on its disk, and could not save the withdrawal.

**Fix.** It also goes by the orders that it last heard from the other nodes, on ledger nodes too. A node that restarts on a full disk still waits for room
before it looks at its pins, and a withdrawal that no server could save is refused by `unpin`.

**Test.** `crates/rootbook/tests/commands/past.rs`: `a_server_that_cannot_save_a_withdrawal_still_ends_the_pin`.
