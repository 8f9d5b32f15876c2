# `spool add` dates a batch early if a slow clock is set while it waits

**Status:** open

**Found by** a model that tested [the like fix in `submit`](submit-leaves-a-waiting-batch-dated-early.md).

**How it shows** The file is another user's, so `spool add` waits 2 s for it to stay still. The clock is set in that time, and the signed header is early by the whole error, 600 s in the script.

**Cause** `crates/rootbook/src/commands/spool.rs` reads the wall clock with no steady mark. `crates/exchange/src/spool/times.rs` adds one only if the clock is still near that reading.

**Test** `testing/known/operator/spool-add-misses-a-clock-that-is-set-while-it-waits.py`, expected to fail.
