# `totals --follow` went silent when the first three proof servers were down

**Found by** a model that tested the clients and connectors.

**How it showed** With one site down and other proof servers ready, it printed nothing and raised no alert on reserves.

**Cause** It asked only the first three servers of each key range, and never turned to another.

**Fix** It asks them all.

**Cost** One answer for each batch from every proof server, where it was from three.

**Test** `totals_come_from_the_last_proof_server_while_all_others_are_down` in `crates/rootbook/tests/commands/past/following.rs`.
