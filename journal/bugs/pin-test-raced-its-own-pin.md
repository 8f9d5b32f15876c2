# A test raced its own five-second pin

**Found by** a model that tested the fixes to the auditor's history, from one failure on a busy machine.

**How it showed** `a_server_that_cannot_save_an_extension_still_keeps_the_pin` failed with "the slice was deleted".

**Cause** By reading, the test pinned batch 1 for 5 s, and then submitted batch 2. If that came late, its header ended the pin, rightly, before the extension was ordered.

**Fix** Both batches come first, so no header can end a pin until batch 3. The periods and assertions are the same.

**Test** That test, in `crates/rootbook/tests/commands/past.rs`.
