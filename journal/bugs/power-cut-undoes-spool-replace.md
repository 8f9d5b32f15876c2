# A power cut brought back a batch that `--replace` had removed

**Found by** a model that tested power cuts (`power`).

**How it showed:** The old file was back beside the mended one of another name, and stopped the spool.

**Cause:** The folder was synced before the removal, and not after.

**Fix:** It is synced again.

**Test:** `a_batch_that_was_replaced_under_another_name_is_durably_gone` in `crates/exchange/src/spool/folder.rs`.
