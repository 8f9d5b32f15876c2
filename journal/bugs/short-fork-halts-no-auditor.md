# A fork that ends long before an auditor's last batch does not halt it

**Found by** a model that tested the core.

**How it showed.** An auditor had cosigned batch 155. The exchange went back to batch 5, dismissed it, and signed other batches up to 8. The auditor stayed `ready`, with no evidence.

**Cause.** Heads were compared only with the last hundred or so headers, in memory. Only commands read the twelve days of headers on disk.

**Fix.** After each 2 s with no batch, an auditor asks its best source for its head, and compares an older one with the header on disk.
The outside auditors hold only their last 100 headers, which is what the spec asks.

**Test.** `crates/follower/tests/auditor/forgeries.rs`: `a_fork_that_ends_long_before_the_last_accepted_batch`.
