# While the store is away, `restore` cannot go on with the survivors, even with the anchor in etcd

**Status:** fixed

**Found by** a model that tested the newest fixes.

**Trigger** Two of three ledger nodes lost, and the bucket away. Seen on 8ab62d1e.

**How it shows** With the anchor in etcd and the bucket away, `restore` from a survivor that has every batch has neither ended nor written to standard error after 70 s.

**Cause** Presumably 9c15dbb5, which holds every restore against the store (crates/admin/src/backup/restore.rs). Not traced to a line.

**Why it cannot go on unasked** In [another history](restore-with-survivors-ignores-the-store-and-forks.md) the anchor, the survivor, its followers and `seen` have all lagged, and only the store has the later batches. With the store away, `restore` gets the same answers in both.

**Fix** It refuses within 20 s, says why, and takes `--absent store`, as `dismiss` does. A store that is so named and answers is still heard. Survivors that are behind need the store, and it says so.

**Cost** The operator's word, which `19374bec` did not need.

**Test** `a_survivor_goes_on_without_the_store_on_the_operators_word` in `crates/rootbook/tests/operations/store_away.rs`. The script now follows that advice.
