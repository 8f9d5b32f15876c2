# A misled relay went on serving a thief's batch

**Found by** a model that tested the fixes to followers.

**How it showed** A relay that had taken one batch from a thief came back after `retire --stolen`. `totals` gave the thief's figures for that batch, with exit 0. A proof server that restarted halted on it, as did the Python and TypeScript auditors.

**Cause** A stolen key's headers are trusted up to its last batch, and a relay served all that it held, even when halted.

**Fix** A relay whose newest batch is under a stolen key serves no header until it holds the handover, nor while it is halted. Nor does one that holds batches past a retired key's last.

**Test** `crates/feed/tests/feed/relaying.rs`, `a_relay_that_ends_under_a_stolen_key_shows_no_header_until_it_holds_the_handover`.

**Cost** An honest relay that was away since before the change of key answers 503 until it has caught up.

**Still open** if the relay lacks the new `trust.json`. Each reader would have to link every header of a stolen key to the handover, which may be millions of headers later. Two scripts in `testing/known/review-replica/` show it: `relay-with-an-old-trust-file-shows-a-thiefs-books.py` and `stolen-keys-header-halts-outside-auditors.py`.
