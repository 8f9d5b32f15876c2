# A proof server cut from three relays gives no receipt

**Status:** fixed

**Found by** [a review](../runs/checks-and-feed-reviewed.md#the-fault). No release had it.

**How it showed** With four relays, a proof server that could not reach the first three stayed level, and four of six new batches gave a user no receipt.

**Cause** An auditor had come to post each cosignature to only three relays, and those may be the three that a reader has lost.

**Fix** A reader that has lost three feed servers says so to the rest. Each of those then asks for cosignatures in its answer to an auditor's report, which goes to every relay twice a second.
With fewer lost, one of an auditor's three is still heard. So, as before, it is enough that the auditor and the reader share one relay.
Having the fourth relay copy from the first would have failed when it is cut off with the proof server, as a site is.

**Test** `a_proof_server_that_has_lost_three_relays_has_the_rest_ask_for_every_cosignature`, in `crates/feed/tests/feed/cosignature_store.rs`, and `a_relay_that_asks_gets_them_too_and_those_that_it_missed`, in `crates/follower/tests/auditor/addressees.rs`.
