# `check` passed a node that lacked files

**Found by** a model that tested the operator's tools.

**How it showed.** A ledger node had lost a segment and a delta, and `check` said "No damage".

**Cause.** It read only the files that were there.

**Fix.** It names missing segments, the missing deltas after a ledger node's oldest segment, and an `accepted` with no header. [The smaller files](check-passes-lost-and-damaged-small-files.md) came later.

**Test.** `crates/rootbook/tests/commands/offline.rs`: `check_names_a_missing_segment`. `crates/feed/tests/feed/relaying.rs`: `a_delta_that_is_missing_after_a_given_batch_is_named`.
