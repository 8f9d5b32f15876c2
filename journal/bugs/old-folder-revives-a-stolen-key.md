# An old copy of the cluster folder trusts a stolen key again

**Found by** a model that tested the known issues of followers and keys (`known-followers`).

**How it showed.** `auditor enrol`, from a copy made before `retire --stolen`, wrote a trust file under which the thief's false absence verified.

**Cause.** The trust file was compared only with copies in the same folder. Servers were asked only for rosters, which a change of key left alone.

**Fix.** Each signed roster carries the trust file in a comment, so `signing-key retire` makes and spreads an edition too. That copy is checked like the others, so a trust file that would undo anything in it is refused. A hash would have refused harmless edits, and commands that were cut short, too.

**Test.** `crates/rootbook/tests/operations/leaked_keys.rs`, `an_old_copy_of_the_folder_does_not_trust_a_stolen_key_again`.

**Cost.** `signing-key retire` needs `ca-key.pem`. A roster grows by about 250 bytes for each auditor's key. A roster of an earlier release protects nothing until the next change.
