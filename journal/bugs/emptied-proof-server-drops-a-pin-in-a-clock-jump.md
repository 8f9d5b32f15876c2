# An emptied proof server dropped an ordered pin after every clock jumped

**Found by** a model that tested earlier testers' leads.

**How it showed** It said "not pinned" of a batch that its twin proved.

**Cause** It took the others' time for the schedule, but started the orders' clock at its own.

**Fix** Catalogs give both times, and a joining node takes both.

**Test** `crates/rootbook/tests/commands/past/newcomers.rs`, `a_new_server_takes_the_time_for_orders_from_the_others`.

**Cost** A new server ends ordered pins as late as the node whose clock is furthest behind.
