# Cut segments killed a busy proof server

**Found by** a model that tested the engine.

**How it showed** With all segments cut short and the ledger down, a server under load died of `SIGBUS` within seconds.

**Cause** The handler put one page of zeros in place for each fault. Each split the map in three, until the process had all the maps that Linux allows.

**Fix** After 64 faults, the whole of that file's map turns to zeros.

**Test** `crates/io/src/mapping.rs`, `scattered_faults_split_a_map_only_so_often`.

**Cost** The rest of such a segment is unreadable until the repair, which has been asked for by then.
