# Zeros in the spill file ended `stream` with exit 0

**Found by** a model that tested leads from the simulator.

**How it showed** A disk lost writes, and hundreds of closed batches were never sent.

**Cause** A record of length 0 read as the end of the input.

**Fix** Each record has a SHA-256, and a mismatch exits 2.

**Test** `crates/exchange/src/stream/backlog.rs`, `a_spill_file_that_lost_its_writes_is_an_error`.

**Cost** Spilled input is hashed twice.
