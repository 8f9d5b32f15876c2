# An offline proof took thousands of requests

**Found by** a model that tested the store through the commands.

**How it showed** After a change of signing key that the floor had passed, one `prove --offline` made about 6,000 requests to the bucket, on a ledger of 900 batches.

**Cause** Each step of the search for the handover gathered its group of 2,048 headers again. A group that is not whole takes hundreds of requests.

**Fix** A reader gathers each group once.

**Test** `crates/history/tests/past/offline.rs`, `a_change_of_key_below_the_floor_costs_one_reading_of_its_group`.
