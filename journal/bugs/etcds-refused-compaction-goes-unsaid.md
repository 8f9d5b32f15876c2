# A compaction that etcd denied was not reported

**Status:** fixed

**Found by** a model that read the code.

**Cause** The task that drops old slots threw its result away.

**Fix** The node logs a refusal as a warning, at most once a minute.

**Test** `a_refusal_to_free_old_slots_is_reported` in `crates/objects/tests/stores/etcd.rs`. It denies the removal that comes before the compaction.
