# With a full list of assets, an overdraft was called too many assets

**Status:** open in part, as under Fix. Its script in `testing/known/` is expected to fail.

**Found by** a model that tested the engine (`engine`).

**How it showed:** At 65,536 assets, a debit of an unlisted one was rejected as `too_many_assets`, though it would list nothing.

**Cause:** Assets are listed before the rows are judged.

**Fix:** The message and the manual now say what is true of every such case: the row's asset is not listed, and the list is full. The code stays `too_many_assets`. It is part of a sealed result, so with another an old log would replay differently, and nodes of two releases would halt.

**Test:** `a_full_list_of_assets_is_blamed_only_for_lacking_the_rows_asset` in `crates/submit/src/reason.rs`.
