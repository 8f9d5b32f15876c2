# The advised `anchor found --lost --lacks` never closes the shortened anchor, so ledger machines that are later put back sign a second batch through it

**Status:** fixed

**Found by** a model that tested the core against a record of requests.

**Trigger** Several faults. The bucket loses its last slots, as MinIO does in a power cut, and the operator types the advised command. The new anchor takes ten batches. Later the ledger's machines, with their `node.toml`, go back to a snapshot from before the lost slots, and the followers start late. The exchange uses curl.

**How it shows** Batch 4 is saved with a second root, while generation 2 and the store have batches up to 14.

**Cause** `found_next_anchor` (`crates/admin/src/next_anchor.rs`) sets `last` to `None` for `Lacking`, so it skips `hand_over` and writes no closing marker or `successor`, though it has just read that anchor and can write to it.

**Fix** Every anchor in reach is closed before the next is founded, and gets its `successor`. The marker of one that has lost slots says so, and nothing is founded on it, so a repeat after a kill does not take that end for the ledger's. One that takes no write needs `--gone`.

**Set aside** Closing it after the founding, with a plain marker. If the next was then lost, or the repeat named another place, a later run would build on the short end.

**Test** `a_shortened_anchor_is_closed_and_its_end_is_not_taken_for_the_ledgers` in `crates/rootbook/tests/operations/killed_replacements.rs`, which kills the command at each file.
