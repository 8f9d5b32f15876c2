# A `genesis` that was killed while it filled a volume could not be repeated

**Found by** a model that tested the operator's tools (`tools2`).

**How it showed.** The repeat called the volume not empty, and a node took it for a disk that had lost its log.

**Cause.** A draft is moved into an existing folder one entry at a time, and nothing showed that such a move was under way.

**Fix.** The complete draft is first given a fixed name. A repeat, or the node's start, moves the rest. `init` and a first `backup` finish the move likewise, and `init` then says that the folder exists.

**Test.** `crates/rootbook/tests/operations/unfinished.rs`, `a_genesis_that_was_killed_while_it_filled_a_volume_is_finished_by_a_repeat_or_a_start`.
