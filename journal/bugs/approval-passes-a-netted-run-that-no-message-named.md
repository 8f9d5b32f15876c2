# An approval passed a netted run that no message named

**Found by** the tester of the Kafka fixes, a model.

**Symptom.** One period broke `most_in` for BTC, and had a run of ETH deposits that withdrawals offset. Only the BTC was named, and its approval saved both.

**Cause.** `netting::find` left the period whole as soon as the ledger would reject it for any asset.

**Fix.** A hidden run of another asset is cut out first, and waits by itself.

**Test.** The test in `crates/kafka/tests/cutting/limits.rs` that begins `a_run_that_is_netted_away_waits`, which failed before.
