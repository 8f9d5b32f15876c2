# A restarted Python or TypeScript auditor joined from a thief's pieces

**Found by** a model that tested the clients and connectors.

**How it showed.** Both had cosigned 150 batches past the handover from a stolen key, and restarted with a misled relay listed first. They loaded the thief's pieces, and then refused the true relay, or halted on a broken link. Neither cosigned a thief's batch.

**Cause.** [The check of a relay's head](outside-auditors-join-a-thiefs-chain.md) was skipped once the stored header was at or past the stolen key's last batch, though pieces may be of any batch.

**Fix.** A join makes the check whenever a stolen key is trusted for any batch. So no header of a misled relay enters the TypeScript join's cache either. The Rust auditor goes by each header's signer, and passed the same script.

**Test.** `test_after_a_restart_it_takes_no_piece_from_a_misled_relay` in `clients/python/tests/test_follower_*.py`, and its twin in `clients/typescript/tests/service-*.test.ts`.

**Cost.** While the trust file lists a stolen key, two more calls for each join in Python, and for each piece in TypeScript.
