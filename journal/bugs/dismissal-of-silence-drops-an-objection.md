# Dismissing a silent witness also dropped what it said later

**Status:** fixed

**Found by** a model that read the code.

**How it showed** In a cluster test the store was dismissed while it was away. It came back with a later batch that could not be checked, while the start still waited for a relay, and was not heard.

**Cause** A dismissal was a name, whatever the operator had been told of it.

**Fix** An objection must be dismissed as such.

**Test** `a_store_that_was_dismissed_for_its_silence_can_still_object` in `crates/ledger/tests/cluster/new_anchors.rs`.
