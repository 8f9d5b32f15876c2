# A misled relay went on serving a thief's batch

**Found by** a model that tested the fixes to followers.

**How it showed** A relay that had taken one batch from a thief came back after `retire --stolen`. `totals` gave the thief's figures for that batch, with exit 0. A proof server that restarted halted on it, as did the Python and TypeScript auditors.

**Cause** A stolen key's headers are trusted up to its last batch, and a relay served all that it held, even when halted.

**Fix** A relay whose newest batch is under a stolen key serves no header until it holds the handover, nor while it is halted. Nor does one that holds batches past a retired key's last.

**Test** `crates/feed/tests/feed/relaying.rs`, `a_relay_that_ends_under_a_stolen_key_shows_no_header_until_it_holds_the_handover`.

**Cost** An honest relay that was away since before the change of key answers 503 until it has caught up.

## A relay that lacks the new `trust.json`

It did not know that it must keep silent, so `totals` still gave the thief's figures.

**Fix** The reader applies the rule too. It takes a stolen key's header from a relay only once that relay's newest header is under a sound key, which no thief's chain reaches. A handover is not enough, since a thief can sign one. Otherwise it asks the next source.

**Test** `crates/feed/tests/feed/following.rs`, `a_stolen_keys_header_is_taken_only_from_a_relay_that_has_left_that_key_behind`.

**Cost** One call for each relay and stolen key. If the handover is the ledger's newest batch, a reader that reaches only relays waits for the next.

**Limits** The Python and TypeScript auditors [got the rule later](outside-auditors-join-a-thiefs-chain.md). A relay that the thief runs can show the true head beside false older headers. To catch that, each reader would have to link every header to the handover, which may be millions of headers later.
