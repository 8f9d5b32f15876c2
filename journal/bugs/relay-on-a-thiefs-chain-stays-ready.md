# A relay on a thief's chain stayed ready

**Found by** a model that tested the followers' known bugs.

**How it showed.** After `retire --stolen`, a relay that had been led to the thief said `ready` at batch 30, and `status` called the true nodes 26 batches behind.

**Cause.** A relay never held its own archive against the trust file.

**Fix.** At its start and on each new trust file, it halts if a retired key signed its head or a handover past that key's last batch. `status` does not count a halted node's position.

**Test.** `crates/feed/tests/feed/relaying.rs`: `a_relay_halts_once_the_trust_file_retires_the_key_of_batches_that_it_holds`.
