# A damaged newest edition of the policy left no way on

**Found by** a model that tested the store.

**How it showed.** With both copies damaged, `restore` only named the object and stopped, even with a backup. So did `anchor found --lost`.

**Cause.** No earlier edition may simply stand in: it may lack a hold, or rely on what has been swept since.

**Fix.** Both commands write a spare copy. It is the backup's, if that has one. Otherwise it is the edition before, with any merge or rise of the floor whose work is in the store, and with a retention of a thousand years, under which holds do not run out either. The operator repeats the last pin, and sets the retention again.

**Test.** `operations/lost_history.rs`: `a_damaged_newest_edition_costs_at_most_its_own_command`, and the archive's `stand_ins.rs` and `editions.rs`.
