# After the loss of `kept/`, `restore BACKUP` put back no large block

**Status:** fixed

**Found by** a model, which put it among the open leads.

**How it showed** It exited 0.

**Cause** It copied only what came after the store's last large block, or what the store's policy did not keep.

**Fix** It compares the names of all that the policy keeps.

**Test** `a_store_that_has_lost_a_folder_or_its_older_editions_gets_them_back` in `crates/archive/tests/history/regaining.rs`.

**Cost** A restore with a backup lists the store's fronts, one request for each 64,000 batches, and asks for each large block and snapshot.
