# A joining proof server called a pinned batch gone

**Found by** a model that tested the followers' known issues.

**How it showed** It answered 410 throughout an outage.

**Cause** Nodes that had no schedule yet gave no time, but counted as having answered.

**Fix** Until every proof server and a ledger node have given their times, it says that it cannot tell.

**Test** `crates/rootbook/tests/commands/past/newcomers.rs`, `a_new_server_calls_no_batch_unpinned_until_the_others_have_given_their_time`.

**Cost** While another proof server still runs 0.3.0, a new one answers 503 in place of 410, and ends no pin.
