# A node of the last release dropped a restore's stop

**Found by** a model that reviewed the fixes to rejections.

**How it showed** Restored nodes ran `dcf91ee` for a few batches. After the upgrade, rejected ids were saved with no ticket, and with the lost log's.

**Cause** The stop was in two new fields of the checkpoint, which that release drops. Without them, the new rules spared old tickets.

**Fix** The stop is in fields that the release keeps: a floor that stands for a fence on any id. The new fields only narrow it, so dropping them stops more. `dcf91ee` itself now stops such calls too.

**Test** `crates/ledger/src/rules/fences.rs`, `a_restores_stop_outlasts_a_checkpoint_of_an_earlier_release`.

**Cost** These follow from the code, and hold only on a restored ledger that has run `dcf91ee`. It takes the restore for an `outcome` on every id, so a submit that began before most nodes started may be unknown, or `fenced` under that release. A script's constant ticket also ends once 1,024 fences stand.
