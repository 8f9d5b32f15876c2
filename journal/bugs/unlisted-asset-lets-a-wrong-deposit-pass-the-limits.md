# An unlisted asset let a wrong deposit pass the limits

**Found by** the tester of clients and connectors, a model.

**Symptom.** A deposit of 5,000 passed a `most_in` of 500, netted by withdrawals, if another event of the batch had a flow in an unlisted asset, or a credit in one and its reversal. The same on Apache Kafka 4.4.0.

**Cause.** The search for netted breaches gave up on any unlisted asset, in the belief that the ledger would reject the batch.

**Fix.** An event that names an unlisted asset is sent alone, and so is one that breaks a limit by itself. So no other event's approval passes it either.

**Test.** `an_event_that_breaks_a_limit_or_names_an_unlisted_asset_shares_no_batch`.

**Cost.** Each such event costs two more batches. The ledger still takes a flow in an unlisted asset, and rows in one that net to nothing in each account. To reject those changes sealed results, so the log must switch it on.
