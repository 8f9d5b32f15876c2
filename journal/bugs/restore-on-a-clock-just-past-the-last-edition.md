# A second restore on a clock just past the last edition overlapped the old log

**Found by** a model that read [the fix before](restore-on-a-slightly-slow-clock-keeps-old-tickets.md).

**How it showed** A restored log grew by 1,200 entries, and a `PUT` was `fenced`. A second `restore` ran under `faketime`, 1 ms past the first one's edition, and the relay was restarted. The same `PUT` was then saved. If the relay ran on, it remembered the rejection, and the ledger took no batch.

**Cause** A log begins at 1,024 times the edition, and any clock that was past the last edition was believed.

**Fix** A clock that is behind the last batch's time is not believed either, and the edition is a day above it. Otherwise the edition is at least a second above the last, which is room for a million entries.

A model that reviewed this killed a restore between the exchange's new key and the new roster. The next run held its clock against the backup's last batch, and a fenced `PUT` was saved. Such a run now always leaps (`a_restore_that_is_resumed_before_its_roster_does_not_believe_its_clock`, in `crates/rootbook/tests/operations/across_restores.rs`).

**Not chosen** To leap at every restore would put editions ahead of the clock as a rule, where two copies of a folder give two editions one number.

**Test** `crates/admin/src/members/rosters.rs`: `a_restores_edition_leaves_room_on_a_wrong_clock_that_is_just_past_the_last`.

**Limits** If every log is lost, nothing shows how far one grew after its last batch. An overlap now takes over a million entries since the last edition, nearly all of them after the last batch, and a wrong clock within a second of that edition for each million.
