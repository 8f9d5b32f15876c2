# A relay that halted on a full disk lost its evidence

**Found by** a model that read the relay.

**How it showed** The relay halted, could not write its evidence, and never tried again. Its auditors could not fetch it, and a restart ended the halt.

**Cause** One attempt, whose failure was only logged.

**Fix** It tries every second until the write succeeds.

**Test** `crates/feed/tests/feed/relaying.rs`, `a_relay_that_halts_on_a_full_disk_keeps_its_evidence_once_there_is_room`.
