# Old disks took a run of lost slots for the anchor's end

**Status:** fixed

**Found by** a model that read the code.

**How it showed** In a cluster test, a bucket lost twelve slots and kept later ones, and every ledger disk went back to just before. Only the store's headers stopped them.

**Cause** Commands list the anchor to see past a gap, and a starting node did not.

**Fix** It does too. That costs a listing for each look at the anchor's end during a start.

**Test** `disks_that_went_back_do_not_take_a_run_of_lost_slots_for_the_end` in `crates/ledger/tests/cluster/anchor.rs`.
