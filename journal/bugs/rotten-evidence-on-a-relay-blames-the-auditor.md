# One bad bit in a relay's copy of evidence was never mended, and `explain` blamed the auditor

**Found by** a tester of the core, a model.

**How it showed** An auditor halted on a wrong root and posted its evidence. One bit of a relay's copy flipped. `check` said "No damage", the copy stayed bad though the auditor and another relay had sound ones, and `explain` said "The accuser is wrong", on which the manual says to resume.

**Cause** A copy's name holds 64 bits of its digest, and nothing compared the two. A repost and the backfill both went by the name alone. A peer that copied the bad file gave it a new name that matched. And `explain` took any mismatch between the evidence and the signed headers for the accuser's fault, though nobody signs evidence.

**Fix** A feed server checks the digest whenever it serves or copies a file, and a repost replaces a copy that differs. The backfill sets damaged copies aside at the start, after a read has met one, and once in each `scrub_pause_ms`, and then fetches them again. `check` names them. `explain` blames the accuser only if the signed data in the file keeps every rule. On a mismatch it gives no verdict.

A relay's own evidence is also what keeps it halted. So a damaged one stays in place: it is not served, and is replaced once a peer has a sound copy.

**Failed attempt** Damaged copies were first deleted. A model that reviewed that showed a relay deleting the only copy, though the bad bit lay where the verdict did not need it. Its script looks for the old name, and so still exits 1. `explain` convicts the ledger by the file that is set aside.

**Not chosen** Having `explain` compare the file with its name. That misses the auditor's own `data/evidence`, standard input, a renamed copy, and a bad file that a restarted auditor posts under a new name.

**Tests** Each failed without the fix. In `crates/feed/tests/feed/backfill.rs`: `damaged_evidence_is_set_aside_and_copied_again`, `damaged_evidence_is_not_served_and_a_repost_mends_it` and `a_relays_own_damaged_evidence_still_halts_it_and_is_mended_from_a_peer`. In `crates/rootbook/tests/commands/`: `check_names_a_feed_servers_damaged_evidence` and `damaged_evidence_is_not_held_against_the_accuser`.

**Cost** `explain` no longer says "accuser" for evidence with a forged witness, since it cannot tell that from damage. It exits 1 as before. A feed server reads all its evidence once an hour, and in each round of the backfill while a bad file remains. An auditor's own `data/evidence` still has no checksum, so `check` does not see damage to it.
