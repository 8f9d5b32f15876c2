# One damaged byte stops a folder's anchor

A folder had one copy of each slot. With the last one damaged, or its file cut or lost, roots waited for `anchor found --lost`. Before there was an anchor, no single file could stop a ledger of three nodes.

Each winner is now also written to a spare file, at the same offset, and the log is mended from that. The spare is not synced, so a root waits no longer.
Writing each record twice in the log was the first idea. But after a torn append, a loser's record can lie where the winner's twin should be.

A folder that is put back alone, or emptied, still needs the operator. Healing that from the ledger's disks would make an emptied anchor pass for the real one, and the history in the same folder is gone too.

Test: `damage_to_any_one_file_gives_the_winner` in `crates/objects/tests/stores/folder.rs`.
