# `anchor found` named a file that does not exist for a joined server

**Found by** a model that tested recovery.

**How it showed** It said to copy `c/prover-2/node.toml`, though that server had joined by a token. The server stayed on the old store.

**Cause** It writes only the folders that are here, and named a file for every member.

**Fix** For such a server it says to put the section of `exchange/store.toml` into its `node.toml`. The address cannot go in the control record, since the anchor at that address orders the record.

**Test** `a_move_says_what_to_do_for_a_server_that_has_no_folder_here` in `crates/rootbook/tests/operations/backups_in_use.rs`.
