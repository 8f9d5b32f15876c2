# Many assets took nodes to twice their memory

**Found by** a model that read the journal for what it left open.

**How it showed** With a million entries, and half a million more in 65,535 further assets, at `memory_mib = 512`: 906 MiB on the ledger node, 1,110 on the proof server and 897 on an auditor. With 10 assets they took 280, 299 and 193.

**Cause** Each version of each slice's totals had a place for every asset up to its last: 2 MiB, or 128 MiB for one copy of all slices.

**Fix** Only the first 2,048 assets have a place. Later ones are in a map, so they take memory only in slices that have held them. The encoding is the same. The same run now ends at 444, 496 and 319 MiB. These are single runs, and count no page cache.

**Test** `crates/protocol/src/totals.rs`, `a_late_asset_takes_no_room_for_those_before_it_and_is_encoded_in_its_turn`.

**Cost** A change in a later asset takes a look-up in that map. The budget still does not count totals, and a slice that holds most of 65,536 assets takes more for them than before. That needs millions of entries, and was not measured.
