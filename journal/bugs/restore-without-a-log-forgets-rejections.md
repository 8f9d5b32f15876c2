# A restore with no surviving log forgot rejections

**Found by** a model that listed the manual's promises.

**How it showed** A `PUT` with no ticket, of an id that was called rejected, was saved after every ledger disk was lost and the ledger restored.

**Cause** Fences are only in the ledger's log. [A surviving one](restore-forgets-rejections.md) carries them over, but one log of three may lack the newest. The new key does not stop curl, which reads it anew for each retry. A restored log also began at index 1, so an old ticket passed once the new log had grown as long.

**Fix** Unless most voters' logs reach the newest batch, the restored ledger stops every `PUT` with no ticket. Its log begins at 65,536 times the next batch's number, above any earlier log's tickets, and a fence there stands on every id. The rules are unchanged, so old logs replay as they did.

**Not chosen** Fences in the backup miss every rejection since. Lifting the stop at the first saved batch lets a call for the id after it through. A stalled call and a fresh one have the same bytes, so only something that the caller learnt after the restore tells them apart.

**Test** `crates/rootbook/tests/operations/restore_faults.rs`, `no_put_from_before_a_restore_is_saved_though_every_log_is_lost`.

**Cost** After such a restore, a script must add one constant `ticket=` to its calls, for good. The first answer names it.

**What it assumed** That [logs were not put back](restore-trusts-old-logs-for-rejections.md), and that [a batch lay between two restores](second-restore-lets-a-rejected-put-through.md). Later fixes removed both guesses.

**A lead that did not reproduce** A `PUT` names no term, but a restart of every node loses no fence. `a_put_stays_rejected_through_a_restart_of_every_node` in `crates/ledger/tests/cluster/reasons.rs` passes with and without this change.
