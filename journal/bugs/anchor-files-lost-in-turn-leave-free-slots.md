# A folder anchor that loses its files in turn loses old slots

**Status:** fixed

**Found by** a model that tested [the fix for a lost index](lost-index-and-later-log-leave-free-slots.md).

**How it showed** It lost its index, later its spare, and later its log, with starts and batches between. `anchor found` then called it put back. The script depended on timing: it failed in four of nine runs.

**Cause** A lost file was mended only at the slots that were read, so the anchor never regained its second copy.

**Fix** Each process's first call gives all three files what they lack of the newest 20,000 slots. It also tries the first eight slots of every segment, and four spread over it, and fills a segment whole if a file lacks one. The leader repeats those tries every 10 s, so a ledger that never restarts is mended too.

**Tried** Only the four spread slots. A model that tested the fix lost the log in the first seconds of a run, and the few slots before that were never tried.

**Set aside** A marker that says a file was made anew. Earlier releases have left none where they did that.

**Cost** A start reads the log's copy of the newest slots as well as the spare's. The tries take three opens and 36 small reads for each 100,000 slots. Neither was timed.

**Test** `files_that_are_lost_in_turn_are_filled_again_by_a_start_or_by_a_leader` and `a_leader_notices_a_loss_of_only_a_segments_first_few_slots` in `crates/objects/tests/stores/folder_anchor.rs`.
