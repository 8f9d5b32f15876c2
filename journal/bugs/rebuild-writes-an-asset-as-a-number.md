# `rebuild` wrote an asset as a number

**Found by** a model that tested the web pages and exports.

**How it showed:** The asset `1E5` was written bare, which a spreadsheet changes.

**Cause:** `rebuild` had a rule of its own for marking text.

**Fix:** It uses the rule of the other lists.

**Test:** `rebuild_marks_an_asset_as_text_where_reconcile_does` in `crates/rootbook/tests/commands/reconcile.rs`.
