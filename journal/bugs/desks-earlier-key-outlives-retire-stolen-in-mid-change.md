# `retire --stolen` between `certificates use` and `retire` exits 0 and does not withdraw the desk's earlier key

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** A leaked key, and the manual's two commands in this order. The desk already has its new key, so the leaked one is "a key that a proof server or desk had before its present one".

**How it shows** `signing-key retire --stolen`, run between `certificates use` and `certificates retire`, exits 0 but leaves the desk's earlier key in force, so its statements still verify once both are done.

**Cause** `former_delegates`, crates/admin/src/keys/signing.rs, silently drops each key that the roster still admits, which includes the second key of an unfinished change. `certificates retire` withdraws nothing from trust.json.

**Fix** Of the two keys of a proof server or the desk, the second is spared only if it is the next one. A refusal was set aside, since it would leave the leaked key in force for longer.

**Test** `it_does_so_in_the_middle_of_a_change_and_spares_a_key_that_is_yet_to_be_used` in `crates/rootbook/tests/commands/choosing_trust.rs`.

**Cost** A machine that has yet to get its new key signs no valid statement until it has.
