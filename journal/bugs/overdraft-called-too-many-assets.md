# With a full list of assets, an overdraft was called too many assets

**Found by** a model that tested the engine (`engine`).

**How it showed:** At 65,536 assets, a debit of an unlisted one was rejected as `too_many_assets`, though it would list nothing.

**Cause:** Assets are listed before the rows are judged.

**First attempt:** Only the message was made true. The code is part of a sealed result, so with another an old log would replay differently. A flag in the close would spare old logs, but halt a node beside others of the last release.

**Fix:** The agreed reason stays. When the list is full, the rows of unlisted assets are judged too, and the first fault goes with the rejection as a remark that no comparison of results looks at. The exchange is told the remark, by the submit, by `outcome` and in the status.

**Test:** `a_faulty_entry_of_an_unlisted_asset_is_blamed_for_its_own_fault` in `crates/ledger/tests/cluster/rules.rs`, and `a_remark_does_not_make_a_rejection_differ_from_the_one_in_an_old_log` in `crates/ledger/src/rules/fences.rs`.

**Cost:** None for a batch that is saved. While a node of an earlier release votes, the old code may still be given.
