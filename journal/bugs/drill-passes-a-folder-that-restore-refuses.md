# A drill passed a folder that `restore` refuses

**Found by** a model that tested the operator's tools.

**How it showed** A copy of the cluster folder from before `auditor revoke`, or before a new authority, was drilled. The drill said that a restore would reach the newest batch. `restore` from that copy then refused it as old.

**Cause** A regression. `restore` had come to hold the folder against the store's rosters, and the drill had not.

**Fix** The drill finds the same later roster, and makes the same check under it, without writing it. The first form read only the store's rosters. A model that tested the fix lost the store too, and the drill passed again, so it now reads the backup's as well.

**Test** `an_old_copy_of_the_folder_learns_from_the_store_who_was_shut_out`, in `crates/rootbook/tests/operations/after_restores.rs`.
