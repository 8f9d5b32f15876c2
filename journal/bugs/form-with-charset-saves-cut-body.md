# A cut body was saved if its form type had a charset

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** A pipe's writer died inside `1250`. Sent as `application/x-www-form-urlencoded; charset=UTF-8`, it was saved as 12.

**Cause:** The whole header was compared with the bare type.

**Fix:** The type's parameters and case are ignored.

**Test:** `a_file_whose_headers_show_that_it_may_be_cut_is_not_saved` in `crates/ledger/tests/cluster/uploads.rs`.
