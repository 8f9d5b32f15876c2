# A split node drops its queue at a start

**Found by** running the ledger's tests with workers. It was in no release.

**How it showed** With the store away, all nodes restarted. A head then had only the newest 11 of the 45 batches that awaited the store.

**Cause** The cache's floor is the lower of what a restart needs and what is unstored. While gathering its workers, a head set it directly, to the first alone.

**Fix** It goes through the one place that joins the two.

**Test** `a_failing_store_delays_no_root_and_gets_everything_later`, with `WORKERS=2`.
