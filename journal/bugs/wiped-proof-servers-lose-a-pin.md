# A long pin was lost with the disks of the proof servers

**Found by** a model that tried the followers' known faults.

**How it showed** Batch 3 was pinned for seven years. After its deltas had left the archive, both proof servers lost their disks. Nothing could prove it again, though no ledger node was harmed.

**Cause** Ledger nodes kept the order, but not the pin.

**Fix** Every ledger node writes each ordered pin too, and proof servers copy it back as they would from each other. A ledger node that is short of room gives up its copy only while two proof servers have theirs.

**Test** `crates/rootbook/tests/commands/past/outages.rs`, `an_ordered_pin_outlives_its_deltas_and_every_proof_servers_disk`.

**Cost** 52 bytes an entry on each ledger node for each ordered pin. Backups still hold no pins, so the loss of all those disks at once needs the operator's own copy of `data/pins/`.
