# The upgrade took an empty or left-over folder for a server's disk

**Found by** a model that upgraded real clusters of earlier releases.

**How it showed.** A relay ran with `--data`, or its volume was not mounted. `upgrade` exited 0 and committed a gap, which the relay's disk could then never fill.
Likewise when a trial had run in the cluster folder before its nodes were copied out: the store was founded from the trial's few batches.

**Cause.** If any server had run from the cluster folder, all with an address on that machine counted as having their disks there. `upgrade --node` reported an empty folder as sent.

**Fix.** A server counts only by its own data, and none does if `exchange/seen` is over 100 batches ahead of them all. The others must send, or be named with `--without`. `upgrade --node` refuses an empty folder.
`seen` may be old too, so a disk that comes late commits no gap without `--accept-loss`, and says to send the other disks first.

**Tests.** `commands/upgrade.rs`: `an_empty_data_folder_is_not_taken_for_the_servers_disk`, `what_a_trial_left_in_the_cluster_folder_is_not_taken_for_the_servers_disks` and `a_late_disk_commits_no_gap_that_another_could_fill`.
