# After a lost store, `anchor found --lost` and `restore BACKUP` silently put all batches since the backup in a gap, though the store has every delta

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** One fault (the store is lost 10 to 34 minutes after a backup), and the manual's steps as written.

**How it shows** After a lost store, `anchor found --lost` and `restore BACKUP` put the batches since the backup in a gap for good, though the store then has the snapshot and every one of their deltas.

**Cause** The refill has no snapshot before the nodes' segments, so it stores the cached deltas as `bare_deltas` (here 0 to 1732). `Policy::runs_after` (`crates/archive/src/retention/regaining.rs`) ends the backup's run at the backup's `last`, and joins it only to a *run* that contains `last`. It never carries it on through `bare_deltas`. Those are swept at the next rise of the floor.

**The right result** The backup's run goes on through the store's bare deltas (checked against the headers), and joins the store's run if they reach it. A gap that is left is named by `restore`.

**Fix** [A restore joins the runs of both](../what-a-backup-keeps.md#what-a-restore-takes), and carries each on through the own objects whose headers follow from it. It goes by the objects, since a refill of a store that was put back notes no bare deltas.

**Test** `a_backups_run_goes_on_through_the_deltas_that_a_refill_has_left` in `crates/archive/tests/history/regaining.rs`.
