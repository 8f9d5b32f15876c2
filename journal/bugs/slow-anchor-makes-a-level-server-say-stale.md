# A slow anchor makes a level proof server say `stale`

**Status:** fixed for an anchor that answers within about 2 s, or 1 s behind a proxy. The rest is below.

**Found by** a model that tested the core.

**How it showed** Each request to the bucket takes 1.5 s, and batches are saved. Every answer said `stale`. 0.4.0 did so from 120 ms on MinIO, and from 450 ms elsewhere.

**Cause** A fresh answer needs [a look at the anchor](../freshness.md#a-read-for-each-question), and each wait for that was a fixed time: 500 ms for a round, 1 s for a look, and 2 s for a question. A lease was renewed only after the last renewal had ended, and two in turn outlasted it.

**Fix** [The waits grow with the anchor's last reads](../waiting-for-a-slow-anchor.md), and end before any client or balancer would give up.

**Test** `crates/follower/src/prover/freshness/tests/slow_anchor.rs`, `those_who_wait_for_a_slow_anchor_leave_half_of_the_places_to_others` in `prover/tests/overload.rs`, and `the_leader_looks_within_a_clients_patience_though_each_request_takes_1500_ms` in `crates/ledger/tests/cluster/slow_anchor.rs`.

**Cost** While the anchor is slow, a proof takes as long as a read of it and a little more. If a slow anchor then dies, `stale` comes after up to 2.7 s, or 1.3 s behind a proxy, until two rounds have failed.

**What is left** Until the anchor answers, a live ledger and one that was resumed from before later batches are in the same state. So whoever cannot wait is told `stale`, with a proof that is right:

- when a look takes longer than those limits;
- for the first seconds after the anchor slows down, since it cannot yet be told from a dead one;
- for those who come while half of a server's places are taken.
