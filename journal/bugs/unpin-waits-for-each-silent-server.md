# `unpin` waited for each silent relay in turn

**Found by** a model that reviewed [the check in `unpin`](unpin-ends-a-pin-that-no-base-replaces.md), which brought the bug.

**How it showed** `unpin` took 25 s with one paused relay, and 65 s with two. Its result was right.

**Cause** It asks all feed servers at once for their lists of deltas, but then asked the same silent ones first for each header.

**Fix** A server that gives no list is tried last, as after any other failed call.

**Test** `unpin_waits_for_a_silent_relay_only_once`, in `crates/rootbook/tests/commands/past/unpin.rs`.

**Failed attempt** A client of its own, with a time-out of 3 s and a longer memory of failures, still took 17 s.

**Limits** If no server that answers has the delta after the earlier pin, it still waits for each silent one.
