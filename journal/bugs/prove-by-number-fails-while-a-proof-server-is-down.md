# `prove --batch` failed while a proof server was down

**Found by** a model that tested the operator's tools.

**How it showed.** For an old batch with no pin, `--id` gave a receipt from the archive, and `--batch` exited 1.

**Cause.** `--batch` read the archive only if a server called the batch too old, which none does while a peer that might have a pin is silent.

**Fix.** It reads the archive whenever no proof server gives an answer, as `--id` does.

**Test.** `crates/rootbook/tests/commands/past.rs`, `one_account_is_proved_at_an_old_id_or_time_with_no_pin`.
