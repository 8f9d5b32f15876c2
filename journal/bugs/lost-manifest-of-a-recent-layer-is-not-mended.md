# A lost manifest of a recent layer was not mended

A keeper remembers which blocks and snapshots it has found, and does not look for them again. The scrub took a layer with no manifest for one that is still to be made, unless the policy or the next small block showed otherwise. So each left it to the other: the newest small block until the next was made, and a medium block or interim snapshot until a restart.

The simulator's `what_another_object_has_is_mended` failed on 6 of 60 seeds. On the others, the mending of a part had left a spare manifest behind.

**Fix.** The scrub also expects what its keeper has seen. A medium block that is cut short is left out, since a rise of the floor renames it.

**Test.** `a_lost_manifest_is_mended_though_nothing_later_shows_that_it_was_made` and `a_medium_block_that_the_floor_renames_is_not_taken_for_lost` in `crates/archive/tests/history/scrubbing.rs`.
