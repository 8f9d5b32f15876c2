# A leader that stayed up sealed an old close for restarted peers

**Found by** a model that tested the commit path.

**How it showed** A cut-off leader held a close. The others gave that batch number to other rows, and went back to old disks. It then sealed its close, though `exchange/seen` had the first header.

**Cause** A leader cancelled only commands from before its own start.

**Fix** The stream of results names the sender's start. A command whose majority rests on nodes that started after it was logged is cancelled, so the exchange must send it again and show its header. The term then ends, since a pipelined batch would otherwise be rejected for lack of the one before.

**Test** `crates/ledger/tests/cluster/rollback.rs`: `a_leader_that_stayed_up_seals_no_old_close_on_the_word_of_restarted_peers`.

**Cost** An election and a resend in that case. A broken link costs nothing, and nor does a restart while a majority stays up and answers first.
