# A power cut after `certificates use` brought `next-key.pem` back

**Found by** a model that tested the operator's tools.

**How it showed.** `use` had exited 0, but `retire` said to run it first.

**Cause.** The file was removed last, and its folder was not synced.

**Fix.** `Folder::remove` syncs the folder, and every removal of a key goes through it.

**Test.** `crates/rootbook/tests/operations/rotation.rs`, `the_next_keys_are_not_in_use_until_their_files_are_durably_gone`. Kills before each rename and removal of the three steps, 143 in all, showed nothing else.
