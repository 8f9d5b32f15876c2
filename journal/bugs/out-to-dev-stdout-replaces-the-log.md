# `--out /dev/stdout` replaced the log

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** With `>> log`, the log lost its earlier and later lines.

**Cause:** The path was resolved to the log's, and a draft was renamed over that.

**Fix:** A path that leads to `/dev/fd/N` is written to, and never replaced.

**Test:** `out_replaces_neither_standard_input_nor_what_standard_output_adds_to` in `crates/rootbook/tests/commands/reconcile.rs`.
