# A rolled-back disk made a restore drop the deltas of the folder that it was given

**Found by** a model that tested the operator's tools.

**How it showed** The backup was a stopped ledger node's folder, with every delta. The first ledger node's own disk survived, rolled back to batch 20. `restore` exited 0, and no new node had deltas 21 to about 180. Without that disk, all were kept.

**Cause** Each source added only deltas older than the oldest so far, and the node's own disk came first. Cosignatures were taken from the first source alone. By reading, a damaged delta on the disk also won over the folder's sound one.

**Fix** The node keeps every delta of its disk that the restored copy lacks. The folder, whose deltas have been verified, then supplies each that is still missing or fails its check. The cosignatures of both are merged, record by record.

**Test** `crates/rootbook/tests/operations/restore_faults.rs`: `a_node_folder_as_the_backup_supplies_what_a_surviving_disk_lacks_or_has_damaged`.

**Cost** `restore` reads the first ledger node's copy of each delta that the folder has too, and rewrites its cosignatures.
