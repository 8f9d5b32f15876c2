# The Python and TypeScript auditors join a thief's chain

**Open.** `testing/known/review-replica/outside-auditors-join-a-thiefs-chain.py` shows it.

**Found by** a model that checked the limits of [the rule for misled relays](misled-relay-answers-with-a-thiefs-books.md).

**How it shows.** Both had the trust file of `retire --stolen`, and listed first a misled relay with the old one. Each was `ready` on the thief's batch 3 for some seconds, and halted when it saw the true one.

**Cause.** A stolen key's headers are trusted up to its last batch. Only the Rust programs also ask that the relay's newest header is under a sound key.
