# The store lost headers, rosters, evidence or cosignatures, and nothing noticed

**Found by** a model that tested the store's limits.

**How it showed** `check --store`, the scrub and `backup --verify` passed. A lost pack of cosignatures could read as none.

**Cause** Only a listing finds these objects, and a listing cannot show what is gone.

**Fix** Each gets a *trace* in another folder, written just after it. A trace without its subject is a fault.

| Subject | Its trace | What puts it back |
|---|---|---|
| A roster, trust file, file of evidence, or loose headers | A second copy | The scrub. Readers use the trace meanwhile. |
| A group of 2,048 headers | Empty | A ledger node, from its own headers |
| A pack of cosignatures | Whose it had, of which batches | Feed servers that still have them, and auditors. Any packs that cover the trace end the fault. |

A list in the policy would have needed an edition for each pack. A trace written first would raise a false alarm after a crash. Working out the groups of headers from the policy failed, since it forgets where a run began.

**Test** `crates/archive/tests/history/traces.rs`, and `what_a_lost_pack_had_comes_back_from_a_relay_or_is_asked_of_its_auditor` in `crates/feed/tests/feed/old_cosignatures.rs`.

**Cost** One more write for each such object, and one more listing for each read. An earlier release's objects get their traces from the scrub, so a loss before that still leaves no sign.
