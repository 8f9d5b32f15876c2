# Auditors stay with the old machine of a moved relay

**Found by** a model that tested changes of members (`members`).

**How it showed.** After `move` of the only relay, auditors kept the old roster and cosigned nothing.

**Cause.** An auditor asked only feed servers for rosters while one answered, and the old machine answered for ever, with no news.

**Fix.** [The old machine is told, and exits](moved-machine-lets-an-old-disk-vote.md). A removed relay strands them in the same way, so every eighth question of an auditor goes to any server.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `an_auditor_leaves_a_relay_that_was_removed_and_still_answers`.
