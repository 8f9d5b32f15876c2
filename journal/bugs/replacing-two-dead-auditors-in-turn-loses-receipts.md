# Replacing two dead auditors in turn leaves batches without receipts

**Status:** open

**Found by** a model that tested the fixes of where auditors begin.

**How it shows** Two of four auditors are down, with a demand of three. One is replaced at batch 10 and the other at 20, following any advice that `enrol` prints. Batch 5 then has two cosignatures. No way on was tried.

**Cause** By reading, the first replacement counts on the other dead auditor to catch up. If that never started, `stopped_short` in `crates/admin/src/members/taking_over.rs` checks only the newest batch. If it had, `make_room` in `seats.rs` postpones its successor, since the first dead key still counts.

**Test** `testing/known/operator/replacing-two-dead-auditors-in-turn-loses-receipts.py`, expected to fail.
