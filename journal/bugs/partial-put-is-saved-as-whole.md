# A `PUT` of part of a file was saved as the whole batch

**Found by** a model that tested reported faults (`reports`).

**How it showed:** `curl -C OFFSET -T batch.jsonl` saved the credit of a transfer without its debit.

**Cause:** The leader never read `Content-Range`.

**Fix:** Such a call gets 400, as RFC 9110 asks of a server that takes no partial `PUT`.

**Test:** `a_file_whose_headers_show_that_it_may_be_cut_is_not_saved` in `crates/ledger/tests/cluster/uploads.rs`.
