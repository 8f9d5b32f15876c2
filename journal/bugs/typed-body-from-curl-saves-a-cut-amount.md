# A cut body was saved if curl sent it with `--json`

**Found by** a model that tested the fixes to the CSV reader.

**How it showed:** A body that ended inside its last amount was saved, under any type but that of a form.

**Cause:** A length was taken to show a file. curl also gives one for a pipe that it has read to its end.

**Fix:** CSV from curl with any type must end in a line break. `-T FILE` sends no type.

**Test:** `a_typed_body_from_curl_must_end_in_a_line_break_on_any_node` in `crates/ledger/tests/cluster/uploads.rs`.

**Cost:** A whole file with no last line break is refused too, if curl is told its type. Other clients are not asked for one, since many join rows with none; one that reads a pipe must check how its writer ended.
