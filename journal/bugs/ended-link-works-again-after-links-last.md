# A link that was ended works again after the next `links --last`

**Status:** fixed

**Found by** a model that followed up suspicions from reading the code.

**How it showed** An operator ended a leaked link with `links --last 1second`, saw it refused, and then said `15minutes`. The link showed its balance again.

**Cause** The control record said only how long links last, and a server judged a token by its age alone.

**Fix** A longer time also [records up to when links had ended](../link-ages.md#what-has-ended-stays-ended), and each server keeps a mark of its own. `--last forever` demands no token, and so must revive them. It now refuses without `--revive-ended`.

**Cost** A longer time needs most ledger nodes to answer. The record has one more field, which earlier releases pass over.

**Test** `crates/rootbook/tests/commands/links.rs`: `an_ended_link_stays_ended_under_a_longer_time_at_a_server_that_never_knew_the_shorter`.
