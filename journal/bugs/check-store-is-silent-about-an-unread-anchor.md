# `check --store` does not say that it could not read the anchor

**Status:** fixed. It was never released.

**Found by** a model that tested [an earlier fix](check-passes-a-store-without-its-newest-batch.md).

**How it showed** With etcd down and the store's newest batch lost, it said only "No damage", and not the warning that the manual gives.

**Cause** The command started no logger, and the filter for commands' warnings lacked that module.

**Fix** It shows them, as `backup` does.

**Test** `a_check_of_the_store_says_that_it_could_not_read_the_anchor` in `crates/rootbook/tests/operations/moved_anchors.rs`.
