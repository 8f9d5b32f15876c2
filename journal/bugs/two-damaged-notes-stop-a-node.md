# Damage to both notes of its retention kept a node down

**Found by** the simulator, in seed 2122.

**How it showed** A bit flipped in one of a relay's notes, and in the other before its next start. It refused to start, and the restarted ledger waited for it. Promise 5 says that nobody need act.

**Cause** The refusal was [deliberate](damaged-retention-note-counts-as-none.md). Without a note, the node could not tell whether `node.toml` had lost a line, and the defaults may delete history.

**Fix** A flipped bit or a bad sector leaves a note its length, and a `node.toml` that has lost a line or a digit gives a shorter note. So a node starts if `node.toml` gives a note as long as both damaged ones, and writes them again.

**Not chosen** Starting on the defaults brings the earlier bug back. Keeping everything would do for an archive, but not for pins: their promises spread to other servers, and cannot be taken back.

**Test** `crates/rootbook/tests/commands/configuration.rs`, `flipped_bits_in_both_notes_stop_a_node_only_if_its_node_toml_says_less_than_they_did`.

**Cost** A lost line goes unnoticed if both notes are damaged and an edit adds just as many characters to the retention, all between two starts.

**Left open** If both are damaged and the lengths differ, nothing says what the node kept, and it does not start. `testing/known/limits/two-cut-notes-stop-a-node.py` at `2124f31e` showed it.

**Since fixed** by [the store](../bugs-that-the-store-closed.md): the retention is there, and nodes keep no notes.
