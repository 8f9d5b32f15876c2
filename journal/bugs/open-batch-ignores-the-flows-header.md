# An open batch ignored the header `rootbook-flows`

**Found by** a model that checked the promises from outside, with a client written from the manual. No release had flows.

**How it showed:** With an asset that must be `balanced`, a true deposit was rejected, and a batch that had left its deposit out was saved. The libraries send a frame, and were not affected.

**Cause:** Of the three ways in, only `POST /v1/batches` did not read that header, though the guide offers it for all.

**Fix:** It reads the header, and a frame takes its place. Refusing the header would have been as safe, but would have made the three ways differ.

**Test:** `scripts/openapi/test_batches.py`, `test_flows_in_the_header_reach_the_limits`.
