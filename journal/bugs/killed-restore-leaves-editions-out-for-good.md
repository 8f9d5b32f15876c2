# A killed and repeated `restore BACKUP` never copies the policy's editions, so `check` and every later `--verify` fail for good

**Status:** fixed

**Found by** a model that tested the operator's tools.

**Trigger** A lost store, and one kill or failure while the editions are copied. They go one at a time, and there is one for each hour of the ledger's life.

**How it shows** A `restore BACKUP` into an empty store that is killed and run again exits 0 but never copies the policy's older editions, so `check --store` and `--verify` of every later backup fail for good.

**Cause** A pass writes the newest edition first (`crates/archive/src/copying.rs`). In the second run `has_later_policy` (`crates/admin/src/backup/chain.rs`) is then false, since both have the same edition, so the backup is `Gives::NoPolicy`. The gap-filling at `copying.rs` finds no source, and `Need::Optional` passes over that in silence. By the code, a kill before edition 0 makes every later run fail, since that one is `Required`.

**The right result** The backup gives its editions whenever the store's newest equals the backup's of that number.

**Fix** If the store has the backup's newest edition, a restore gives it each earlier one that it lacks. No copy needs edition 0.

**Test** `a_store_that_has_lost_a_folder_or_its_older_editions_gets_them_back` in `crates/archive/tests/history/regaining.rs`.
