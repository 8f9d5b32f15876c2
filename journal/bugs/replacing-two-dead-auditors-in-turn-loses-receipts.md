# Replacing two dead auditors in turn left batches without receipts

**Status:** fixed

**Found by** a model that tested the fixes of where auditors begin.

**How it showed** Two of four auditors were down, with a demand of three. One was replaced at batch 10 and the other at 20, following any advice that `enrol` printed. Batch 5 then had two cosignatures.

**Cause** The first replacement counts on the other dead auditor to catch up, and the second forgot that in two ways. For an auditor that had never started, `stopped_short` in `crates/admin/src/members/taking_over.rs` checked only the newest batch. And a successor began after every revoked auditor's last batch, like a newcomer without a seat, so the advised `--last-batch` did not help. The first guess, that `make_room` postponed it, was wrong.

**Fix** `stopped_short` also checks each earlier revocation's last batch that the auditor owes. A new key that replaces a serving auditor takes its seat (`hand_over` in `seats.rs`): it begins after that one's last batch, though not before that one's first. So no batch has more names than it had. A successor of an auditor that was already revoked, or that stays through another part, begins where it did.

**Test** `the_second_of_two_dead_auditors_leaves_its_successor_what_both_have_missed` in `crates/rootbook/tests/commands/replacing_auditors.rs`.

**Cost** The second command refuses once and names a `--last-batch`, and its successor replays from there. By reading, it also refuses if the batch that it checks was given up, or is no longer kept.

**With a separate `revoke` and `enrol`** that fix did not help: a newcomer still began after every revoked auditor, and `first_without_receipt` never looked at the batches up to a revoked key's last. Now a newcomer takes the seat that was left last: it begins after the last revocation whose batch would otherwise have more names than serve, or that ended a key of its own name. If `enrol` comes first, no seat is free yet. The newcomer then begins before a revoked auditor's end only where receipts are missing, and the serving auditors were counted on to give them. Either way no batch gets more names than serve, so a majority of those is a majority for that batch.

**Tests of that** `a_second_successor_that_is_enrolled_after_the_revocation_cosigns_what_both_have_missed` and its twin for the other order, in the same file.

**Cost of that** Such a newcomer replays from the first batch without a receipt. If it is enrolled after some revocation while the store is away, it cannot be told which have one, and may replay all that is kept.
