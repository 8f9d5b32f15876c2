# A move trusted a copy that a tool had left half done

**Found by** a model that tested the operator's tools.

**How it showed** The store was first copied with a tool, which was cut short between a pin's manifest and its parts. `anchor found --store` onto that copy exited 0, and the pinned batch could then not be proved.

**Cause** The copier takes an object whose name is there for copied, and a layer whose manifest is there for whole. That holds only for its own order of writes.

**Fix** If the new place held any history before the run, the move reads all of the copy back and mends it from the old store, as `restore` does from a backup. This comes before the old anchor is closed.

**Cost** A move that is repeated after a kill reads the whole copy once. A move to an empty place reads nothing more.

**Test** `a_move_finishes_what_a_copying_tool_left_half_done`, in `crates/rootbook/tests/operations/moved_anchors.rs`.
