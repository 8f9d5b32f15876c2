# Revoking a newer auditor takes the receipts of old batches away

**Status:** fixed

**Found by** a model that recorded a run and held it against the promises.

**How it showed** An open auditor had replaced another, and had cosigned 1,800 batches. A second was enrolled, and later revoked. From then on no proof server gave a receipt for those batches, a pinned one among them, even to a user with `earlier-trust/`.

**Cause** The revocation postponed the first auditor's key past its own batches. An earlier trust file still counted it for them, but servers chose which cosignatures to keep and give by the newest file alone. For the same reason a feed server never stored such a key's waiting cosignatures, and dropped them at a restart, and an auditor's own history passed them over.

**Fix** One predicate, `Trust::ever_counts`, decides in all those places: the key is listed, the batch is not past its last, and not before the first batch of any term that the file records for it. A feed server also tells of that key's gaps from there. It had called those batches cosigned, so another auditor could skip a replay that a receipt needed.

**An option that was dropped** Keeping whatever a listed key signs up to its last batch is simpler, and needs no record of terms. But an auditor of 0.3.0 signs before its first batch, and a verifier of 0.3.0 counts that. After a fork, honest servers would have handed those verifiers a second set of cosigners.

**Cost** None was measured. The terms are read only for a cosignature that the newest file does not count. An auditor still signs nothing before its present first batch, so one of those cosignatures that the store loses is not made again.

**Test** `crates/feed/tests/feed/old_cosignatures.rs`: `a_postponed_key_is_kept_stored_and_streamed_for_the_batches_that_it_counted_for`. `crates/follower/src/prover/tests/past.rs`: `a_postponed_auditors_cosignatures_are_given_for_an_earlier_trust_file`.
