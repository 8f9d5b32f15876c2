# A mended batch was `fenced` for an old question

**Found by** a model that tested power cuts.

**How it showed** An id that `outcome` was once asked about was rejected, and mended rows sent at once got `fenced`.

**Cause** The ticket gave the rejection's age as that of the question.

**Fix** A fence remembers where `outcome` last raised it.

**Test** `crates/ledger/tests/cluster/reasons.rs`, `a_rejection_does_not_make_an_old_question_look_new`.
