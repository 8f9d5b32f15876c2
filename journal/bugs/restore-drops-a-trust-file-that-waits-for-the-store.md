# A restore drops a roster or trust file that was still waiting for the store

**Status:** fixed

**Found by** a test in CI, which stopped its node between storing a trust file and renaming its copy.

**How it showed** After `restore`, the store lacked a trust file that the old disk had.

**Cause** A restore and a refill sent only the copies that had reached the store before, and not those named `waiting-`.

**Fix** They send those too, as the node's next start would have.

**Test** `crates/rootbook/tests/commands/ailing_store.rs`: `a_restore_gives_the_store_the_files_that_were_still_waiting_for_it`.
