# The Python and TypeScript auditors joined a thief's chain

**Found by** a model that checked the limits of [the rule for misled relays](misled-relay-answers-with-a-thiefs-books.md).

**How it showed.** Both had the trust file of `retire --stolen`, and listed first a misled relay with the old one. Each was `ready` on the thief's batch 3 for some seconds, and halted when it saw the true one.

**Cause.** A stolen key's headers are trusted up to its last batch. Only the Rust programs also asked that the relay's newest header is under a sound key.

**Fix.** Both ask the same before they join from a relay or follow its stream, while a stolen key is trusted for a batch after their last.

**Test.** `test_it_takes_no_batch_from_a_relay_whose_newest_is_under_a_stolen_key` in `clients/python/tests/test_follower_*.py`, and its twin in `clients/typescript/tests/service-*.test.ts`.

**Cost.** Two more calls each time, until the auditor is past that key, and [at every join](restarted-outside-auditors-join-a-thiefs-pieces.md). They now share [the wait on an idle ledger](stolen-key-on-an-idle-ledger-deadlocks.md).
