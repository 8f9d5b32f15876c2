# Removing `saved/` ended the submitter

**Found by** a model that followed other testers' leads (`leads`).

**How it showed:** Under a loop of `rm -rf saved`, `drain` exited with batches unsent.

**Cause:** A missing target folder was taken for a missing file.

**Fix:** While the file is there, the folder is made again and the move repeated.

**Test:** `batches_are_put_away_while_saved_is_being_removed` in `crates/exchange/src/spool/folder.rs`.
