# A restore dropped a surviving disk's pins

**Found by** a model that tested the operator's tools.

**How it showed** The proof servers' disks were lost with most of the ledger's. An ordered pin on the surviving ledger disk was set aside with its order, and destroyed with the old copies. Its batch could not be proved again, nor later ones rebuilt.

**Cause** `restore` kept only the deltas and the cosignatures of an old disk.

**Fix** A ledger node or worker keeps its own disk's `pins/`. If the backup is a node's folder from elsewhere, the first ledger node without workers gets its pins, and the orders are merged. Each pin's header is held against the restored history, like any other witness's.

**Test** `crates/rootbook/tests/operations/across_restores.rs`: `a_surviving_disks_pins_and_their_orders_outlast_a_restore`. No test has a worker's pins.

**Cost** `restore` refuses a disk whose pins are of another history, or cannot be read.

**Limits** If `restore` is killed in the moment between setting a disk aside and moving the new data in, that disk's older deltas stay in `data.old-N`. [Its pins did too](killed-restore-drops-a-disks-pins.md).
