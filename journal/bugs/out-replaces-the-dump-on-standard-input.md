# `--out` replaced the dump on standard input

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** `reconcile - --out books.csv < books.csv` left a bare header. `key` and `link` did likewise.

**Cause:** The guard compared paths, and `-` has none.

**Fix:** It compares devices and inodes.

**Test:** `out_replaces_neither_standard_input_nor_what_standard_output_adds_to` in `crates/rootbook/tests/commands/reconcile.rs`.
