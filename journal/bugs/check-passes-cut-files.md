# `check` passes files that are cut in half

**Status:** fixed

**Found by** a model that tested the faults that the project had admitted.

**Trigger** One ordinary fault: `raft/ends`, `blinders`, `sums.0` or `sums.1` is cut short on a stopped node.

**How it shows** "No damage in 1 node" for each. By hand, so for `accepted.spare` and `totals.log`. The manual excepts only a log's last second and cosignatures.

**Cause** `damaged_spots` (`crates/admin/src/check.rs`) does not read some of them, and takes a short one for a write that a crash tore.

**Fix** `blinders` had got a checksum earlier. `raft/ends` and the sums are written in place and end in unused room, so no checksum could show a cut. They now begin with their own length, which changes only when the file is replaced whole (`crates/io/src/in_place.rs`). So no crash leaves a short one. Files of earlier releases are still read, and take the new form at their next write. `accepted`, its spare and `stretches` are held against their least lengths.

**Left** Three cuts look like what a crash or a full disk leaves, and lose nothing that a node needs: one in `totals.log`, which is never synced and which each start begins again, and one at a slot's end among the milestones of `accepted` or in `stretches`.

**Test** `check_names_small_files_that_are_cut_in_half` in `crates/rootbook/tests/operations/lost_files.rs`.
