# The bugs that the store closed

These were open at `2124f31e`. None was patched: the pins, bases and rules on disk space that caused them are gone. So each was held to its right result against the store, before its script was deleted.
The tests need the store, so they were not run on the old code. The old scripts, which did fail, were run where they still can be. `git show 2124f31e:testing/known` lists them, but for the five that were found later.

Tests are named by their file, under `crates/`, and the start of their name. `commands` and `operations` are in `rootbook/tests`. "Right" means that the script and its control both exit 0.

| Bug | Right result | Test | Its script |
|---|---|---|---|
| [Small disks drop the last week](bugs/small-disks-drop-the-last-week.md) | What a cache drops still rebuilds | `commands/small_disks.rs`, `a_ledger_on_a_small_disk` | Right |
| [A brief want of inodes](bugs/brief-want-of-inodes-loses-history.md) | Likewise | `feed/tests/feed/past.rs`, `a_relay_without_room_or_inodes`; `feed/tests/feed/disks.rs`, `a_want_of_room_or_inodes` | Right |
| A long pause, then a brief shortage of disk | Likewise | The same three. None pauses a process, since the cache has no clock | Right |
| A second lost relay in a day gets no base | Every batch rebuilds | `operations/replacing.rs`, `every_batch_is_rebuilt_though` | Right |
| A pin that runs out takes the only base | Its end costs no other batch | `commands/holds.rs`, `a_pin_outlasts_the_retention`; `archive/tests/history/keeping.rs`, `jumps_of_the_clock` | Needs pins' files |
| `unpin` on nodes of 0.3.0 ends the base that it promises | It is refused until the upgrade, and then costs no batch | `operations/upgrade.rs`, `unpin_is_refused_until_the_upgrade` | Needs pins' files |
| [Unpinned pins pile up](bugs/unpinned-pins-pile-up-on-a-small-archive.md) | The snapshot goes | `commands/holds.rs`, `a_pin_outlasts_the_retention` | Needs pins' files |
| [A dead proof server stops expiry](bugs/dead-proof-server-stops-expiry.md) | Pins end, and expired batches get 410 | That one; `follower/src/prover/tests/past.rs`, `only_the_policy_ends_a_batch` | Expects 410 for a batch that is now kept |
| An expired batch is refused for too few cosignatures | `is no longer kept` | `commands/holds.rs`, `a_pin_outlasts_the_retention`; `feed/tests/feed/old_cosignatures.rs`, `those_before_the_floor_are_gone` | Had none |
| [`can-stop` gives up an unread delta](bugs/can-stop-gives-up-an-unread-delta.md) | It refuses | `operations/replacing.rs`, `a_node_that_cannot_read_the_only_copy` | Needs a relay with the only copy |
| [`can-stop` counts a full relay](bugs/can-stop-counts-a-full-relay.md) | It refuses | `commands/full_relay.rs`, `a_relay_whose_disk_is_nearly_full` | Right |
| [Two archives on one disk](bugs/archives-on-one-disk-stop-the-ledger.md) | Batches go on | `feed/tests/feed/disks.rs`, `two_caches_on_a_small_disk` | See below |
| A restart on a small disk stops batches | Likewise | That one | Right |
| [Two cut notes stop a node](bugs/two-damaged-notes-stop-a-node.md) | There are no notes | `commands/small_disks.rs`, `a_relay_keeps_no_note` | Needs the notes |
| [A proof server on a full disk](bugs/full-disk-stops-a-server-with-spare-deltas.md) | It restarts | `replica/tests/replica/full_disk.rs`, `a_follower_restarts_and_follows` | Right, without the old settings and its wait for spare deltas |
| [An empty proof server of a slow ledger](bugs/slow-ledger-proof-server-needs-the-ledger.md) | It starts with the ledger down | `commands/past_proofs.rs`, `empty_old_and_damaged_servers` | Right, with `keep_bytes = 1` for `keep_ms` |
| [A flipped bit in a lagging auditor](bugs/flipped-bit-stops-a-lagging-auditor.md) | It repairs itself | `follower/tests/auditor/damage.rs`, `an_auditor_judges_that_batch` | Right |
| [A batch that only lost disks held](bugs/batch-on-lost-disks-alone-is-gone.md) | It is restored with no file | `operations/from_the_store.rs`, `a_batch_that_no_follower_got` | Right |
| A backup 1,720 batches old is refused, and no alert fires | It restores, and the metrics know of backups | `operations/from_the_store.rs`, `an_old_backup_and_the_files_since`; `operations/from_the_store.rs`, `a_backup_that_follows` | Had none |
| A restore loses a pin, and `pins` calls nothing missing | It survives, and a lost one is `missing` | `operations/from_the_store.rs`, `with_every_disk_lost`; `commands/holds.rs`, `a_pin_outlasts_the_retention` | Had none |

## What is left of them

- **The script of two archives on one disk still fails as it was written,** and so does its control. It puts the whole cluster on 1,300 MiB and expects old history to make way. The default store is on that disk, drops nothing, and so stops batches when it is full.
  With `--store` on another disk the script exits 0. That control was not run.
- A batch whose disks are all lost in the second before it is stored still needs its file. The exchange now keeps that until `stored`.
