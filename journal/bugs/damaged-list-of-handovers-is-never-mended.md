# An auditor's damaged list of handovers was never mended

**Found by** a model that tested the core.

**How it showed** With a bit flipped in `data/accepted-handovers`, the auditor published the damaged header for good, and its peers showed it as `unknown`.

**Cause** The file was loaded unchecked, and its entry hid the relay's sound one.

**Fix** A start drops each header that no known key signed, and the relays give it again.

**Test** `a_damaged_list_of_handovers_is_mended` in `crates/rootbook/tests/operations/peers.rs`.
