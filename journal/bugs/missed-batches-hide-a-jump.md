# A jump among batches that `totals --follow` missed raises no alert

**Status:** fixed, but for what is left

**Found by** a model that read the code, as a lead.

**How it showed** After a pause of over 1,024 batches, the total had grown many times over. The command said which batches it had missed, and nothing of the total.

**Cause** A jump is one batch's, so the batch after a gap was not judged at all.

**Fix** Its totals are held against the last that were seen. One that has moved by more than `jump` gets an `ALERT` that it may have jumped, and is listed in `moved_while_missed`. It is not among `alerts`, which are certain.

**Not chosen** Rebuilding the missed batches would be exact, but reads every entry for each one. Compounding the limit over the gap proves a jump, but almost never fires.

**What is left** A jump that is undone within the gap does not show. Nor does Prometheus's `asset_jump` cover batches that an auditor skipped.

**Test** `missed_batches_make_no_jump` in `crates/rootbook/tests/commands/past/following.rs`.
