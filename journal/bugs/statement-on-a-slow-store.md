# A statement failed on a slow store

`statement --offline` for 200 assets over 27 small blocks ended after 6 s with "no answer came in time". It sent its 5,400 reads 512 at a time to a store that served 100 a second,
so the last of each 512 waited longer than a bucket's 4 s.

The number of reads under way now [follows how quickly the store answers](../pacing.md). `a_slow_store_costs_only_its_own_time` in `crates/archive/tests/history/pacing.rs` failed with the same message before.
