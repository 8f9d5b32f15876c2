# Disks that were emptied in turn forgot the auditors

**Found by** a model that reviewed the fix for empty disks that vouched for an old one.

**How it showed** The servers went back to a snapshot while the auditors were down, and the ledger rightly waited. Each ledger disk was then emptied in turn. A batch with a cosigned receipt was signed again.

**Cause** A node saved its peers' marks only after it had passed the rollback check. A refilled disk so had the history without the marks, which went with the last old disk.

**Fix** An empty disk copies a peer's log only once it has saved the marks of that peer, and of all others that answer. A waiting node also saves each mark that it heeds.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `old_disks_that_are_all_emptied_in_turn_still_await_their_witnesses`, `an_emptied_disk_gets_no_log_until_it_has_saved_the_marks` and `a_mark_that_one_old_disk_alone_has_outlasts_that_disk`.

**Failed attempts** None.

**Cost** A silent ledger node delays a refill by about two seconds. A node that is emptied during a first start may make the others wait for auditors. A node whose `contradiction` file is damaged refills nobody.
