# The checker demanded that a proof server get further than its source

**Found by** a model that made the checks stricter: `AnswerBeforeCatchingUp` failed 1 `torture` run of 19. Seed 3 for 40 s then failed 1 of 5.

**How it showed** After a power cut everywhere, a proof server answered at batch 192 of 196, with `stale`. The record's statuses show the ledger nodes down and the only relay back at 192.

**Cause** The rule was wrong. Promise 5 has a server catch up with its source, and say `stale` if that is behind. The rule held it to the newest batch ever published.

**Fix** An answer with `stale` is held to the lowest batch that the statuses show among the feed servers. One that has restarted since its status counts as having none. A fresh answer is judged as before.

**Test** `crates/rootbook/tests/torture.rs`. A stale answer three batches back breaks the rule while every feed server is level, and does not once the relay has restarted too.

**Cost** While a feed server restarts beside it, a server's stale answers are not held to any batch. The record does not say which source it chose.
