# The stand-in for a lost edition dropped the history that a restore had brought back

**Found by** a model that tested the operator's tools.

**How it showed** Both copies of the edition that a restore had written were damaged. After the next restore, the history began at batch 100 again.

**Cause** A stand-in lacks its edition's command. An operator can repeat a pin, and a keeper its step, but nobody was told to repeat that one.

**Fix** An edition that changes the runs is followed at once by another with the same policy, so the loss of either costs nothing. A stand-in also warns of any snapshot that it does not keep, and names the way back.

**Not chosen** Taking back whatever lies below the floor. Batches that have expired and await their sweep look the same, and their 410 is final.

**Left** With all four copies of both editions damaged, only the warning stands between those batches and the sweep. The backup still has them.

**Test** `what_a_restore_brought_back_outlasts_the_loss_of_the_newest_edition` in `crates/store/tests/history/holdings.rs`.
