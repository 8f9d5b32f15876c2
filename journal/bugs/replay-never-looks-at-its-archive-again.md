# A replay that has turned to its peers never looks at its archive again

**Status:** fixed

**Found by** CI, where `a_survivor_stores_a_delta_that_only_a_relay_has` failed once.

**How it showed** The last ledger node restarted without the delta of batch 2, while the store was away. Within a second of `restore` it had the delta back, from a relay through the store. Yet it stayed at "restoring its tree", and `restore` gave up after two minutes.

**Cause** `Deltas::next` asked the archive once, and then waited on a stream from the other ledger nodes. A stream waits for ever, and those nodes were lost. The test met this only if the node's segments were still older than batch 2, which on a quiet machine they are not.

**Fix** While it waits for the stream, the replay asks the archive again each second. The other reads of a restore fail and are retried, and a head's wait for its peers races its workers, so neither has the mistake.

**Test** `store_away::a_survivor_replays_a_delta_that_its_archive_regains`, where the segments stay at genesis. Without the fix it failed as in CI. The older test is unchanged.

**Cost** One look at the archive a second, for as long as a replay waits for a batch.
