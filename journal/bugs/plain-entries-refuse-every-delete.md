# With an `entries` of one `select`, no row could be deleted

**Found by** a model that tested the fixes to the PostgreSQL recipe and the outside auditors. dcf91ee did not have it.

**How it showed** Each `delete` failed with "the ledger cannot hold this row". So did a write to a row that `entries` leaves out.

**Cause** The planner inlined `entries`, and ran the immutable `require_fit` on constants before any `where`. The sample's `values` of two rows hid that.

**Fix** `require_fit` is volatile.

**Test** `clients/postgres/faults.sh`, `entries_of_one_select`.
