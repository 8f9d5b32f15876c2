# A `PUT` ignores `rootbook-after-rows`

**Status:** fixed

**Found by** a model that read the submitters' code, as a lead.

**How it showed** A file was saved with 200 behind a batch that had other rows than the header named.

**Cause** The header belongs to pipelines of `POST /v1/submit`, and the `PUT` never looked at it.

**Fix** It gets 400, as an unknown parameter does, since leaving either out lifts a check.

**Test** `a_file_that_must_follow_certain_rows_is_refused` in `crates/ledger/tests/cluster/uploads.rs`.
