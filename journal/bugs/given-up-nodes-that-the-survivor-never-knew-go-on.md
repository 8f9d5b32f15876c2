# Nodes that `restore` gave up went on saving batches, if the survivor's log never listed them

**Status:** fixed

**Found by** a model that tested the core.

**How it showed** `ledger-3` was down while the other two were replaced by `ledger-4` and `ledger-5`. Those hung, and `restore` went on through `ledger-3`. When they came back, two nodes led one term. A submitter with the old `exchange/` was told `saved` by the given-up nodes, and the restored ledger halted.

**Cause** The succession marker halts the nodes that it lists as removed, and it took its list from the heir's log, which may be old.

**Fix** The marker also lists as removed every name that a roster has ever given a ledger node and the heir's log lacks. The signed roster carries those names, so a repeat finds them after a run that was cut short has taken the nodes off it. No name is given out twice, so no later node is hit. What a node does at a marker is unchanged.

**Set aside** Halting every node that the marker does not list would halt those that are added later. Taking only the current roster's names would miss them in a repeat.

**Cost** "Given up for good" may name nodes that were removed in good order, before an earlier restore or while the heir was down. `restore` then also outwaits their leases.

**Tests** The scenario `nodes_that_the_heir_never_heard_of_halt_at_the_marker`, and `nodes_that_the_heir_never_heard_of_are_removed_whether_or_not_they_answer` in `crates/ledger/src/rules/survivors.rs`.
