# A later change of keys gives a moved node its old machine's key

**Found by** a model that followed up other testers' leads (`leads`).

**How it showed.** A node was moved between `certificates add` and `use`. The next change put in force the `next-key.pem` that the old machine held.

**Cause.** `move` took that key off the roster and left the file, which `add` reused.

**Fix.** `add` reuses the file only while the roster lists it as the second key. That covers `restore` too.

**Test.** `crates/rootbook/tests/operations/shut_out.rs`, `a_next_key_that_a_moved_machine_had_is_never_used`.
