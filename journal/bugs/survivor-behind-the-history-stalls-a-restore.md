# `restore` picked an heir that could not catch up, and then said "run this again" for ever

**Status:** fixed

**Found by** a model that tested the core.

**How it showed** The only survivor had been down for longer than the retention, or the object of a batch that it lacked had one bad bit. `restore` changed the exchange's key, gave up the other nodes, and failed with "cannot go on yet: run this again", as did every repeat. A repeat with the same `--absent` was refused, since the first run had taken those nodes off the roster.

**Cause** The heir read only a batch's own object, never its block. Nothing checked beforehand that the store keeps what the heir lacks. And `--absent` knew only the current roster.

**Fix** The heir unpacks a block where a batch's own object is swept or damaged. Before it changes anything, `restore` holds the heir's archive against the store's policy. If a batch is not kept, or the heir has no archive, it says to stop every ledger node, and then makes new nodes. `--absent` takes any name that a ledger node has had.

**Set aside** Having `restore` read every delta first, as a trial. It would double the reading for an heir that is days behind, in each repeat.

**Left** A batch that is damaged in both its object and its block is still found only after the others are given up. The message now gives the way on, which is to stop the survivors and restore again. That makes only as many nodes as had survived.

**Tests** `a_survivor_takes_from_a_block_the_batch_whose_own_object_is_gone` and `a_survivor_that_is_behind_the_retention_is_not_handed_the_ledger`, in `crates/rootbook/tests/operations/lost_majority.rs`.
