# A thief's header halted the Python and TypeScript auditors

**Found by** a model that reviewed the fixes to the replica.

**How it showed** A misled relay came back after `retire --stolen`, and both auditors halted on its head.

**Cause** They lacked [the Rust auditor's rule](stolen-keys-evidence-halts-honest-auditors.md).

**Fix** Once they have seen a header under a key in use, they refuse a second header where stolen keys signed both.

**Test** `clients/python/tests/test_follower_*.py`, `test_a_second_header_under_a_retired_key_halts_it_unless_the_key_was_stolen`, and `clients/typescript/tests/service-*.test.ts`, "a second header under a stolen key is passed over".

**Cost** One that followed the thief, and replays older batches after a restart, may keep refusing the true header in place of halting. It cosigns nothing then.
