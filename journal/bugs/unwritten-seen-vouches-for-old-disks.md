# A `seen` that could not be written vouched for old disks

**Found by** a model that tested the known issues of the core.

**How it showed** With the exchange's disk full, a batch was `saved` with a warning. After a rollback it was signed again.

**Cause** Each write needed a new file, and a failure changed no outcome.

**Fix** Where no file can be made, `seen` is overwritten in place. If that fails too, the outcome is `unknown`. A read-only folder with no `seen` keeps no guard, and still gets only a warning.

**Test** `crates/rootbook/tests/operations/seen.rs`, `where_no_file_can_be_made_seen_is_overwritten_or_the_outcome_is_unknown`; `clients/python/tests/test_submitting.py`, `test_it_is_unknown_until_its_header_is_kept`.

**Cost** A `seen` that cannot be written stops trading. A power cut can tear a write in place, which then shows as damage.
