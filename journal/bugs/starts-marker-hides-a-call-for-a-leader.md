# A start's marker hid `restore`'s call for a leader

**Status:** fixed

**Found by** a model that added that call to the anchor's model.

**How it showed** In a cluster test, two of three ledger nodes started just after the call, elected a leader, and never answered. `restore` would have given that majority up.

**Cause** Only the last slot's `calls_for_leader` counts, and a start's marker cleared it. Such a marker could also hide an answer, since `restore` looked only at the last slot's kind.

**Fix** A start's marker passes the call on. `restore` looks for a later commit, which every slot carries.

**Test** `a_majority_that_starts_after_the_call_answers_it` in `crates/ledger/tests/cluster/freshness.rs`, and the rule `StartDropsCall` in `crates/ledger/tests/model/anchor.rs`.
