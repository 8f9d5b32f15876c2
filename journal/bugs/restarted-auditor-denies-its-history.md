# A restarted auditor said that it kept no history

**Found by** a model that reviewed [the earlier fix](can-stop-lets-an-older-auditors-history-go.md).

**How it showed.** `can-stop` agreed for the last auditor that could rebuild batch 3: for an instant after a restart, and for 30 s after one failed read.

**Cause.** One value meant both "it keeps none" and "its files are not open yet".

**Fix.** They are two states. An auditor with `history_days` leaves `history_from` out until it has opened its history, and `can-stop` then takes it to have every batch.

**Test.** `crates/follower/tests/auditor/feed_servers.rs`, `it_does_not_deny_a_history_that_it_has_yet_to_open`.

**Cost.** `can-stop` may refuse for such an auditor while it starts.
