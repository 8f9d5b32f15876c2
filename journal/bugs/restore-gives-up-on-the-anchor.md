# A short outage of the anchor ended a long restore

**Found by** a model that tested the store.

**How it showed.** `restore` waited for the history, but one failed call to the anchor ended it. So it was with `init` after it had read the dump, and with `anchor found` after it had copied the history.

**Cause.** Only objects had a patient wrapper, and slots had none. Restore also read a backup without it.

**Fix.** Slots have it too. Each command still makes its first call without it, so that a wrong endpoint is refused at once.

**Test.** `operations/buckets.rs`: `init_and_restore_outlast_dropped_calls_to_the_anchor`.
