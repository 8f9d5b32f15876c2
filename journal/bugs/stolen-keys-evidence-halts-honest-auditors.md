# A thief's header halted followers of the true chain

**Found by** a model that reviewed the fixes to the replica.

**How it showed** A relay that a thief had misled came back after `retire --stolen`. The auditor and the proof server halted on its header.

**Cause** A stolen key's headers are trusted up to its last batch, so the two made a fork.

**Fix** A follower passes over a fork, broken link or incoherent table that stolen keys alone signed, once it has seen a header under a key in use. One that is on the thief's side still halts, since the true chain does not follow its own.

**Test** `crates/feed/tests/feed/following.rs`, `a_stolen_keys_fork_is_passed_over_only_by_a_follower_that_has_left_that_key_behind`.

**Cost** An exchange can disown an old fork by publishing its key as stolen, though the evidence still holds in `explain`. After a plain `retire` a second header still halts followers, on purpose: otherwise every routine change of key would disown all earlier forks.
