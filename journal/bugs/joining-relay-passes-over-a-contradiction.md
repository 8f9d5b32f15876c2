# Nobody halted on an asset list that was rewritten while they were away

**Found by** a model that tested the core.

**How it showed.** A relay joined after the faulty batch. A restarted open auditor stayed `joining`, with "bytes fail their digest".

**Cause.** Sources send the start of their newest list, and an old header's digest that it failed was taken for a bad download.

**Fix.** The feed's client then bisects the headers for the batch that rewrote the list, which gives evidence. A relay halts on it when it fetches an old batch, and its auditors take its evidence.

**Test.** `crates/follower/tests/auditor/forgeries.rs`: `an_asset_list_that_was_rewritten_while_the_auditor_was_away`.
