# A pin just after an `unpin` was on one disk only

**Status:** fixed

**Found by** a model that tested the operator's tools.

**How it showed** A batch was unpinned, and pinned again within 2 s. The store went back to between the two while the ledger node that took them was down, and the batch expired.

**Cause** A node kept its noted edition for as long as the pins looked the same. One that had missed the `unpin` confirmed the second pin with its note of the first. The store still had that edition after going back, so the node gave nothing again.

**Fix** A node notes the edition anew whenever it has skipped one, and confirms a pin only once its newest note is on disk.

**Cost** Two small writes after a skipped edition. A node that cannot write then confirms no repeat of a pin either.

**Test** `a_pin_just_after_a_release_outlasts_a_put_back_to_between_the_two` in `crates/ledger/tests/cluster/forgetful_store.rs`.
