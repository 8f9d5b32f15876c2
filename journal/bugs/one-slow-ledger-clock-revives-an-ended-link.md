# With a ledger node down, one slow clock revives an ended link

**Status:** fixed

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md).

**How it showed** One of three ledger nodes was down, and another 10 minutes slow. After `--last 1second` and `--last 1day`, a leaked link worked again.

**Cause** Of two answers the ledger's time is the earlier, and the record's mark went by that alone.

**Fix** The command refuses unless its own clock is within 5 s of the ledger's, and takes the later.

**Cost** A longer time waits for the clocks to be set.

**Test** `crates/rootbook/tests/commands/slow_clock.rs`: `links_last_no_longer_while_this_clock_and_the_ledgers_differ`.
