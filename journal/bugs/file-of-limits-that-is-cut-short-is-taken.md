# A file of limits that is cut short, or has a row above its header, is taken

**Status:** fixed

**Found by** a model that tested feeds.

**How it showed** A last row of `BTC,500,5` with no line break set limits without `most_owed` or `balanced`. `ADA,,,,yes` above the header passed for a title.

**Cause** Limits have a reader of their own, which lacked the batch reader's rule on a short last row, and knew a row only by a number.

**Fix** Both are refused, with their line.

**Test** `crates/books/tests/by_asset.rs`: `limits_read_alike_or_their_fault_is_named`.

**A second try** The fix's tester, a model, cut a file inside its header, which removed all limits, and just after a comma (`limits-file-cut-in-its-header-removes-all-limits`). Both are refused now. A last line with no break still passes if its last cell is filled, since editors save such files.
