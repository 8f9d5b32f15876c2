# Damage to both notes of its retention keeps a node down

**Found by** the simulator, in seed 2122. It is open.

**How it showed** A bit flipped in one of a relay's notes, and in the other before its next start. It refused to start, and the restarted ledger waited for it. Promise 5 says that nobody need act.

**Cause** The refusal is [deliberate](damaged-retention-note-counts-as-none.md). Without a note, the node cannot tell whether `node.toml` has lost a line, and the defaults may delete history.

**Fixes that were weighed** Neither was written. Starting on the defaults brings the earlier bug back. Keeping everything would do for an archive, but not for pins: their promises spread to other servers, and cannot be taken back.

**Test** `testing/known/limits/two-damaged-notes-stop-a-node.py`, which is expected to fail.
