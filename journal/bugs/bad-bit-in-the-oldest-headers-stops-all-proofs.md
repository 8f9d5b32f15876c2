# After `restore`, one bad bit in the oldest group of headers keeps proof servers `joining` for good

**Status:** fixed, but for what is left

**Found by** a model that tested the operator's tools.

**Trigger** The loss of every server's disk, and one flipped bit anywhere in `forever/headers/000000/000/000`, whose batches expired long ago. The key was never changed. With no sound copy in a backup there is no way out.

**How it shows** After a restore of every server, one bad bit in the store's oldest group of headers keeps the proof servers `joining` for good, so no user gets any proof, even of new batches.

**Cause** A proof server is not ready without the list of handovers (`crates/follower/src/prover/handovers.rs`), and both it and `Archive::handovers` (`crates/feed/src/archive/read.rs`) need the header of batch 0, though the trust file has the key in force. One CRC covers 2,048 headers (`crates/archive/src/headers.rs`), so the bit loses all of them, though each has its own signature and the other 2,047 verify.

**Fix** A feed server takes from a damaged group every header whose signature holds. First it flips back the one bit that the CRC points to, so one bad bit loses none. If the group is wholly lost, a proof server whose trust file has only ever had one key serves without the list after 5 s, and goes on asking for it.

**What is left** A ledger that has changed its key still needs the header of batch 0, and those around each change.

**Test** `crates/feed/tests/feed/past.rs`: `one_bad_bit_in_a_stored_group_loses_none_of_its_headers`. `crates/follower/src/prover/tests/mod.rs`: `a_ledger_with_one_key_is_proved_though_its_oldest_headers_are_lost`.

**Test of what is left** `testing/known/operator/lost-oldest-headers-stop-proofs-after-a-key-change.py`, expected to fail.
