# Moving the store took the anchor out of etcd

**Found by** a model that tested recovery.

**How it showed** `anchor found --store`, as the guide gives it, founded the next anchor in the new bucket. Roots then stopped whenever that was away.

**Cause** `--store` dropped the anchor's own place.

**Fix** The anchor stays where it is, unless `--anchor` names another place or `--gone` names its own. To have it join the store, give both flags the same address.

**Test** `an_anchor_that_is_apart_stays_when_the_store_moves_unless_it_is_named_too` in `crates/admin/src/store/flags.rs`.
