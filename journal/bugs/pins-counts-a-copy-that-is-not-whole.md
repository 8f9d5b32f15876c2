# `pins` counts a copy that lacks its cosignatures

**Found by** a run of CI on a busy machine.

**How it showed.** `pins` showed `"copies":2`, and `prover remove` then said "only prover-1 has all of pinned batch 0". So a test in `operations/rosters.rs` failed now and then.

**Cause.** A pin's entries are written before its cosignatures arrive. `pins` counted a server by its entries alone, while `prover remove` rightly asks for the cosignatures too. The test also went on before either server had them, so one could get them first. This was found by reading: the failure was not repeated.

**Fix.** Once any server has the cosignatures, only those that have them count as copies. The test waits for two copies of a cosigned pin, and so does another that did not wait at all.

**Test.** `crates/admin/src/pins.rs`, `a_server_that_lacks_the_cosignatures_of_another_is_no_copy`.
