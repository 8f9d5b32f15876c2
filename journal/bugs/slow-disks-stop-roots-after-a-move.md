# On slow disks, roots stop for up to half a minute after a move

**Status:** fixed

**Found by** a model that ran [every routine job under load](../runs/control-record-under-load.md), and saw one root take 51 s. That run's logs are lost, so it is only likely that these were its causes.

**How it showed** `bench/cluster/slow_disk.c` made every sync of every node slow from the moment that the leader was moved, with a folder anchor and two batches a second. Such disks cannot keep up, so batches must queue. But roots also stopped.

**Causes** Each hid the next.

1. A peer reads a folder's slot a whole sync before its claim ends. Only buckets told the leader that such a slot was its own. So each leader took itself for overtaken, and handed over, with no word in its log.
2. The archive writes up to 32 batches with 66 syncs, and counted them as durable only at the end. A leader that was over 64 behind took no batch until then.
3. The node that had moved was far behind with its archive, but had not waited long yet. So it looked like the quickest disk, was given the lead, and took no batch.

**Fix** A folder's handle knows the slot that it has appended. Each batch of a group counts once it is synced. A node whose archive is further behind than a leader's can get is hindered, and so leaves the lead to others.

These are the longest times between two roots, from one run each of a debug build. The disks were slow for 150 s, or for 75 s where marked.

| A sync takes | Before | With the first fix | With two | With all three |
|---|---|---|---|---|
| 0.4 s | 11.1 s (75 s) | 29.4 s (75 s) | 9.9 s | 4.5 s |
| 0.75 s | 13.8 s, with 16 hand-overs | 19.6 s | 13.6 s | 2.4 s, with one |
| 1 s | 18.4 s, with 14 hand-overs | 3.3 s (75 s) | 39.2 s | 3.4 s, with none |

The queue remains: the slowest root took 74 s in place of 115 at 0.75 s, and 92 in place of 126 at 1 s. A wrong guess on the way was that the stall was only that queue.

**Tests** `crates/objects/tests/stores/folder_anchor.rs`: `a_handle_knows_which_slot_it_made_and_not_one_that_it_lost_or_could_not_sync`. `crates/feed/tests/feed/disks.rs`: `each_batch_of_a_backlog_counts_as_durable_before_the_next_is_synced`.
`crates/ledger/tests/cluster/slow_disks.rs`: `a_follower_whose_archive_is_past_the_limit_leaves_the_lead_to_another`.
