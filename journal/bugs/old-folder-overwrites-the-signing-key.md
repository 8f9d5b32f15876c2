# An old copy of the folder made a key that replaced the one in force

**Found by** a model that tested the operator's tools.

**How it showed.** From a copy older than the last change of key, `signing-key add` wrote another `signing-key-2.pem`. Copied to the ledger nodes
as the manual says, it replaced the only copies of the key in force, and the ledger could never sign again.

**Cause.** `add` went by the folder's own trust file, which is as old as its keys.

**Fix.** Like any change of members, `add` needs most ledger nodes once the cluster has started. It refuses if one of them has a key that the folder
neither holds nor lists. `move` had the like mistake, and now gives a ledger node's folder every key, or refuses if the one in force is missing.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `an_old_copy_of_the_folder_makes_no_key_to_replace_the_one_in_force`.
