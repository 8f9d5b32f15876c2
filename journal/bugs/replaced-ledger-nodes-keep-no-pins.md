# Replaced ledger nodes kept no pins

**Found by** a model that tested history and its retention.

**How it showed** The one proof server then lost its disk, and three days could not be rebuilt.

**Cause** New disks waited an hour for a second proof server that the roster lacked, and `can-stop` took one copy as enough.

**Fix** A ledger node writes its bases at once where the roster has fewer than two proof servers for a slice. `can-stop` also refuses while a pin would be left with one copy and another ledger node has yet to copy it.

**Test** `crates/rootbook/tests/commands/past/bases.rs`, `a_new_ledger_disk_waits_for_no_second_proof_server_that_the_roster_lacks`, and the test in `crates/history/src/catalog.rs`.

**Cost** While one of a slice's two proof servers lacks a pin, replacing ledger nodes in turn can wait an hour for each.
