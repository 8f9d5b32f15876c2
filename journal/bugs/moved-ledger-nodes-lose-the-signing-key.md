# Moving the ledger nodes from an old folder lost the signing key

**Found by** a model that tested the operator's tools (`tools2`).

**How it showed.** `can-stop` and `move` agreed three times. Each new node was `ready` with only a retired key, and after the last move the ledger could never sign again.

**Cause.** `move` did not look for the key in force, a node that cannot sign called itself `ready`, and the manual's way to mend an old folder left out the keys.

**Fix.** `move` refuses such a folder. A ledger node without the key in force is `stale` and says why, so `can-stop` does not count it. The manual names the keys.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`: `an_old_copy_of_the_folder_makes_no_key_to_replace_the_one_in_force` and `a_ledger_node_that_lacks_the_key_in_force_says_so_and_is_no_spare`.
