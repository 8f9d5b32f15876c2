# `spool add` dates a batch early if a slow clock is set while it waits

**Status:** fixed

**Found by** a model that tested the fix of [the same mistake in `submit`](submit-leaves-a-waiting-batch-dated-early.md).

**Trigger** One fault. The file is another user's, so `spool add` waits 2 s to see that it stays still. The slow clock is set in that time.

**How it shows** The signed header is early by the whole error, 600 s in the script. Nothing says so.

**Cause** The command read the wall clock before its wait, and the steady clock after it. The two no longer fitted, so the batch got no mark by which to correct it.

**Fix** The command reads both at once, and gives them to `Spool::add_as_of`.

**Test** `a_batch_whose_clock_is_set_between_its_coming_and_its_spooling_is_dated_truly` in `crates/rootbook/tests/commands/slow_clock.rs`.

**Cost** None.
