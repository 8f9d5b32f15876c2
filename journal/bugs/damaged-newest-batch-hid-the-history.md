# A damaged newest batch hid the history

**Found by** a model that tested the store through the commands.

**How it showed** With only the newest batch's object damaged, `rebuild --offline --id` failed for an earlier batch. Offline, no ledger node may be there to mend it.

**Cause** Searches by id, by time and for changes of key all began at the newest header.

**Fix** They begin at the last one that can be read. A question that needs a later one still names the damage.

**Test** `crates/history/tests/past/offline.rs`, `a_damaged_newest_batch_costs_only_the_answers_that_need_it`.
