# `check` passed a lost log, and a relay's lost or foreign deltas

**Found by** a model that tested other fixes, as a lead that it had no time to try.

**How it showed.** `check` found nothing on a relay that lacked a delta in the middle, or had one from another branch. Nor did it look for a ledger node's log files, if all were gone.

**Cause.** It read each file that was there by itself. Only the deltas that a ledger node restarts from were counted.

**Fix.** It compares each delta's header with the archive's, names every gap after the oldest delta on ledger nodes and relays, and names a checkpoint that has seen an election and has no log file.

**Test.** `crates/rootbook/tests/operations/lost_files.rs`, `check_names_a_relays_lost_deltas_and_a_ledger_nodes_lost_log`, and `crates/feed/tests/feed/archive.rs`, `a_check_names_a_whole_batch_file_from_another_branch`.

**Cost.** A server that was away for long fails `check` until it has filled its gap, or the older deltas have expired.

**What it cannot see.** The loss of the oldest deltas looks like pruning. That of the newest delta or log file looks like a crash or an old disk.

A model that tested the operator's tools found that it also passed damaged `data/retention.*`. It now names a note that does not parse: `crates/rootbook/tests/commands/offline.rs`, `check_names_a_damaged_note_of_the_retention`.
