# One fast ledger clock ends links that are yet to be issued

**Status:** fixed

**Found by** a model that tried to break [the first fix of links' ages](../link-ages.md). No release had it.

**How it showed** The only ledger node was a day fast during a longer `links --last`. Once it was put right, every new link got 503, and no command undid that.

**Cause** The record's mark went by the ledger's time alone, and could only rise.

**Fix** The command refuses unless its own clock is within 5 s of the ledger's. `--last forever --revive-ended` clears the mark, and a server says so if it lies in the future.

**Cost** A longer time waits for the clocks to be set.

**Test** `crates/rootbook/tests/commands/slow_clock.rs`: `links_last_no_longer_while_this_clock_and_the_ledgers_differ`.
