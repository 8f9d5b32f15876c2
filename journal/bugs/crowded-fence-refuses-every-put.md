# One mistyped id and 1,024 rejections fenced every PUT for good

**Found by** a model that tested the commit path.

**How it showed** Ids that were never sent were `fenced`.

**Cause** Once its fence was crowded out, every id below the mistyped one counted as fenced.

**Fix** The state keeps the 16 widest runs of ids that were never crowded out. No result depends on them. A ledger that is already in that state cannot tell which ids those are, and needs `ticket=`.

**Test** `crates/ledger/src/rules/fences.rs`, `a_high_id_that_is_crowded_out_does_not_cover_the_ids_below_it`.
