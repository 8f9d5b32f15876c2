# `certificates renew` called running containers down

**Found by** a model that tried the faults that other projects have reported.

**How it showed** Nodes with `--data` refused their new files, and the command said to run it again once they ran.

**Cause** The refusal was dropped.

**Fix** It is shown, with the files to copy.

**Test** `a_renewal_names_the_files_for_a_node_whose_folder_is_read_only`, in `crates/rootbook/tests/operations/following.rs`.

**Cost** None. Such a node that joined by a token still cannot change its key but by `move`.
