# A submit that began after `outcome` was `fenced` after a restart

**Found by** a model that tested the known issues of the core.

**How it showed** It waited through a restart of all ledger nodes, and was told that it had been ended.

**Cause** A restarted node's date for a fence is only a bound, which clients took for its age.

**Fix** The ticket says `fence_may_be_older` unless a node that answers read the fence in the term that raised it, and since its own start. The submit is then `unknown`. A node that read it late within that term took [a later fix](five-narrow-false-rejections.md).

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_submit_is_unknown_if_a_restart_has_lost_the_time_of_the_question`.

**Cost** A submit that was truly ended is `unknown` there too.
