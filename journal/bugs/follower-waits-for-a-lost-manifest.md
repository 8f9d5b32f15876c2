# A proof server or auditor that restarts on segments of a run's first batch waits if the store has lost that snapshot's manifest, even after `anchor found --lost`

**Status:** fixed, but for a proof server that joins after the loss

**Found by** a model that tested the store.

**How it shows** A proof server or auditor that restarts on segments of a run's first batch stays `joining` if the store has lost that snapshot's manifest, even after `anchor found --lost`.

**Cause** It asks for that batch, which only the manifest has. A lost object gives 503, which it waits out.

**Fix** A follower keeps the signed table of the pieces that it joined with, in `data/oldest-table`, and uses it when sources that have reached that batch cannot give it. Taking later pieces was not enough: a proof server then lacked some of its 100 roots, and an auditor could have skipped batches.

**What is left** A proof server that joins after the loss cannot prove that batch. It is `joining` until it has 100 later roots.

**Test** `crates/replica/tests/replica/follow.rs`: `a_restart_needs_no_source_for_the_table_of_the_pieces_that_it_joined_with`.

**Test of what is left** `testing/known/operator/new-proof-server-waits-for-a-lost-manifest.py`, expected to fail.
