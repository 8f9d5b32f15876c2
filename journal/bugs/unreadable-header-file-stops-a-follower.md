# An unreadable small file stopped a follower for ever

**Found by** a model that tested the followers' known issues.

**How it showed** Reads of `data/accepted`, `unjudged` or `evidence` failed, and the node waited for its disk for good.

**Cause** Every failed read was taken for one that passes.

**Fix** After 15 s, the slots of `accepted` that cannot be read count as damaged, `unjudged` is taken to name the next batch, and `evidence` halts the node. A file that cannot even be opened is still waited for.

**Test** `crates/follower/tests/auditor/damage.rs`, `files_that_stay_unreadable_are_given_up_and_only_evidence_halts_it`.

**Cost** A follower that loses both copies of its newest headers no longer knows them, as after any other damage to both.
