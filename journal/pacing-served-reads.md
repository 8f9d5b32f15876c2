# Pacing what nodes read for others

**Unfinished,** and kept as [a patch](../experiments/pacing-served-reads.patch). It is meant to close [statements on a slow store](bugs/statements-on-a-slow-store-stop-roots.md).

A count of the store's requests showed that nodes serve reads and listings with no window, and that a node which knows no edition yet searches for one for each caller, at 140 reads a second.
By reading, a read whose caller leaves also frees its place, though it stays in the store's queue.

## The design

Each member gets one window at each node, for reads and listings. A read that was sent keeps its place. The window shrinks at once when answers are twice too slow, and starts again after a lull. Callers share one search.

| Tried | Result |
|---|---|
| One window a node, for reads only | The slowest root took 9.5 and 11.3 s, against 22 to 25. Listings and searches made the rest. By reading, it also lets one member keep the others waiting. |
| A window for each member, with listings and one search | Six nodes and 500 impatient callers make a queue of 1.03 s, on a paused clock. Not run on real processes. |
| Shrinking at once for every pace | A past proof from a store that turns slow took 14 to 31 round trips, not 4 or 5. It is now only for serving nodes, and that change has not been compiled. |

## Next steps

1. Run the tests of `archive`, `history` and `feed`, and see the two new ones fail without the change.
2. Run the known script and its control three times each, and then the simulator's scenarios and `search --history`.
3. If roots go on, remove the script and its row, and fold this page into `pacing.md`.
