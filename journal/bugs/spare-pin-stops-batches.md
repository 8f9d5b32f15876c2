# A ledger node's spare copy of a pin stopped batches

**Found by** a model that tested the fixes to proof servers. No release has it.

**How it showed** With one proof server of two down and the ledger node's disk nearly full, every batch was rejected. Copies of pins that the other server had took the room.

**Cause** A copy made way only if two proof servers had the pin with enough cosignatures. With one server, or with auditors away, it never did.

**Fix** Under one and a half times the reserve, one server's copy is enough. It needs cosignatures only if the ledger node's has them.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `a_ledger_nodes_copy_of_a_pin_makes_way_for_batches_if_any_server_has_one`, and `crates/history/src/pins/room.rs`.

**Cost** While no proof server shows a copy, the ledger node's stays, even if batches must wait.
