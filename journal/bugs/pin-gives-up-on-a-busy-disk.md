# `pin` gave up after one slow answer

**Found by** a model that tested the fixes to the auditor's history, from a test that failed once on a busy machine.

**How it showed** `pin` ended with "no proof server took the order: no answer in time". The stall itself was not reproduced.

**Cause** A server answers after two syncs. The command gave it 3 s, and one try.

**Fix** `pin` and `unpin` give the same order again for 8 s, until a server takes it.

**Test** `an_order_that_no_server_took_is_given_again` in `crates/rootbook/tests/commands/past.rs`. It fails the write, and does not stall it.

**Cost** If no server can save the order, the error comes 8 s later.
