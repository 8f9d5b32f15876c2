# After 100 batches with no auditors, a user gets no balance

**Status:** fixed

**Found by** a model that tried the page in Chromium.

**How it showed** A minute after the auditors were paused, a link gave "Too few auditors have cosigned". With a served pin it gave that pin's much older balance as the newest cosigned one.

**Cause** `cosigned=true` looked only among the latest roots and the served pins.

**Fix** The server asks a feed server for each auditor's gaps, as an auditor does before a replay, and so finds the last cosigned batch. It takes the cosignatures from the store, and proves the batch as any past one. A served pin stands in only if the store is silent for a second, or the rebuild is refused. Remembering the last cosigned root would not outlast a restart, and a search of the store by halves can stop at an earlier outage.

**Cost** In such an outage every check is a rebuild from the store. A crowd shares one sweep, but past the limits for past batches it gets 503, so serve a pin of that batch for a long outage. Behind the packaged HAProxy, one that takes over 2 s is cut. Neither was measured at full size. Each server also makes one call for each auditor every 2 s.

**Test** `crates/rootbook/tests/commands/replacing_auditors.rs`: `while_one_is_away_users_get_the_last_batch_that_it_cosigned_even_from_a_new_server`. In Chromium, `clients/typescript/tests/page-outages.test.ts`.
