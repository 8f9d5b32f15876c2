# A resumed machine called an old root fresh while the bucket was away

**Status:** open with a folder, and otherwise fixed

**Found by** a model that tested the project's admitted limits.

**How it showed** The servers' machine went back to a snapshot of its memory, and could not reach the bucket. It called batch 3 fresh 15 s after batch 13, and would have for as long as the outage lasted.

**Cause** A ledger node answered from its log, even while every read of the anchor failed.

**Fix** First [the lease](../freshness.md#across-a-restore), which only bounded it: a machine whose stopwatch and wall clock both resume vouched for up to 10 s more. Now an anchor outside is also [read for each question](../freshness.md#a-read-for-each-question), which needs no clock.

**Not covered** A folder, which [resumes with the machine](../copied-anchors.md#what-no-program-can-tell).

**Test** `a_slot_that_was_taken_just_before_the_question_counts` in `crates/ledger/tests/cluster/freshness.rs`.

**Cost** A proof at the newest root waits for a round trip to the anchor, and says `stale` while that is away or takes about half a second. It is still served.

**Why a folder cannot be covered** In one history the ledger's machine is at batch 3, and a proof server asks what is fresh. In another it went on to batch 13, and was resumed from that moment with its memory, clocks and folder, and a proof server that never got the later batches asks. The machine reads the same bytes in both, however often it reads its folder, and in the first it must answer 3. Only a read outside the machine for each question tells them apart, which is what an anchor outside is.

**Test of what is left** `testing/known/admitted/resumed-machine-with-a-folder-calls-an-old-root-fresh.py`, expected to fail.
