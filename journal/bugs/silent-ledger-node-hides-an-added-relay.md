# One silent ledger node kept an added relay from stopping a fork

**Found by** a model that tested the later fixes.

**How it showed** The founding machines went back to older folders while an added ledger node was paused. An added relay held the batch and was in reach, yet its number was signed again.

**Cause** A server offered its roster in rounds, each of which awaited every ledger node. A silent one stretched a round to 2.3 s, and a starting node listens for 1 s.

**Fix** A round begins every 300 ms, whatever earlier ones still await.

**Test** `a_silent_ledger_node_delays_no_offer_to_itself_or_to_another` in `crates/client/src/folder/membership.rs`.

**Cost** Each server has about seven calls open to a silent ledger node.
