# One dead connection holds up the backfill for two minutes

**Found by** the simulator, with `--members`, and traced by a model that tested the fixes to changes of members.

**How it showed.** Long after the faults had ended, `ledger remove` was refused because three ledger nodes were "still copying from its peers". Each had asked a fourth for a group of cosignatures just as that was cut off. It was not shown on real processes.

**Cause.** A transfer of cosignatures or evidence had one limit, of 120 s, even if no byte came. The round waits for it, and `can-stop` and removals wait for a round.

**Fix.** It also ends after `request_ms` of silence (`feed/src/server/backfill/round.rs`).

**Test.** `crates/feed/tests/feed/backfill.rs`, `a_peer_that_falls_silent_in_a_transfer_holds_up_the_backfill_only_briefly`.
