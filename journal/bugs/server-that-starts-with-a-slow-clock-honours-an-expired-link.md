# With the ledger down, a server that starts with a slow clock honours an expired link

**Status:** fixed, but for what is left

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md).

**How it showed** A link expired while a proof server was down. It started 10 minutes slow, with no ledger node to ask, and showed the balance.

**Cause** It carried on from the time that it had saved, as if it had not been away.

**Fix** It adds the time that it was away, by the machine's uptime. After a reboot it cannot, so if its clock is then behind the saved time or its header, it says 503 until it hears the ledger nodes.

**What is left** After a reboot, a clock that is slow by less than the time away looks like a shorter outage. Links then last that much longer, until the ledger is heard.

**Test** `crates/follower/src/prover/tests/tokens.rs`: `an_expired_link_stays_so_when_every_clock_goes_back_and_after_a_restart`.
