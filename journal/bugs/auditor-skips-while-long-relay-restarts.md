# An auditor skipped batches while the only relay that had them restarted

**Found by** a model that tested history and its retention.

**How it showed** They never got its cosignatures, and `rebuild` called them gone.

**Cause** Half of the relays could call a batch gone, whoever was silent.

**Fix** An auditor waits ten minutes for a silent source. Commands name it, and no longer call the batch gone.

**Test** `crates/feed/tests/feed/following.rs`, `a_pruned_batch_is_sought_elsewhere_and_given_up_only_on_good_word`, and in `crates/rootbook/tests/commands/past/newcomers.rs`, `the_only_relay_that_is_set_to_keep_old_batches_is_no_spare`.

**Cost** A dead relay delays by ten minutes an auditor that must skip. One that is down for longer is still given up.
