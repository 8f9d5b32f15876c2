# A thief's evidence halted a replaying Python or TypeScript auditor

**Found by** a model that tested the clients and connectors.

**How it showed.** Both had passed over a misled relay's evidence of a thief's fork. They restarted, and the sound relay went down while they replayed batches under the stolen key. Both halted on that evidence, for good.

**Cause.** They judged a relay's evidence by the header that replay had reached, and not by the newest that they had seen.

**Fix.** Like the Rust auditor, they pass over a fork, broken link or incoherent table that stolen keys alone signed once their newest header is under a key in use. They now read the signer of both headers: the first alone would hide a fault in the first batch under the new key.

**Test.** `test_a_thiefs_evidence_does_not_halt_a_replay_under_the_stolen_key` in `clients/python/tests/test_follower_*.py`, and its twin in `clients/typescript/tests/service-*.test.ts`. `test_a_stolen_key_hides_no_evidence_that_may_be_the_ledgers` in `test_evidence.py`, and "a relay's evidence of a bad slice" in TypeScript, show what still halts them.

**Cost.** Evidence of a bad slice or bad assets still halts them while they replay under the key that signed it, since it may be of a true batch whose fault their form does not show. By its code, the Rust auditor halts on such evidence at any later batch too; that was not run.
