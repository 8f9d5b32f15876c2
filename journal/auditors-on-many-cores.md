# The Python and TypeScript auditors on many cores

## The problem

With a million entries, a batch of 50,000 changes cost Python 861 ms, and TypeScript 735 blind or 893 open. One is due every 500 ms, and an auditor has four cores.

## Options

| Option | Why, or why not |
|---|---|
| A native hashing module | These two exist to be independent of the Rust code, and to be read. |
| An auditor for each key range | Only Python could. Each needs a folder and a stream of its own. |
| **Share the slices among processes or threads** | Slices are independent, so the rules and the tree stay as they were. |

Each share first stages a batch, and all commit only once all have passed. Evidence from one share outranks damage in another.

- **Python uses processes,** with pickles over pipes. They end when their pipe closes, and ignore signals to the group. One that dies counts as damage, so the auditor joins again and skips no batch.
- **TypeScript uses worker threads,** so `accept` is now asynchronous. Blocking on them would have hung for ever if one ran out of heap. Another task may halt the auditor during that wait, so it looks again afterwards.

The commands use every core, up to 8. The libraries start nothing unless asked.

## Measured

Three runs of `benchmark.py` and `npm run bench`, each on four cores of a quiet EPYC, with a million entries and no network. Times are ms for 50,000 changes. One core was not timed beside them.

| | Median | Slowest of 15 |
|---|---|---|
| Python, blind | 162, 169, 166 | 179, 212, 182 |
| TypeScript, blind | 141, 171, 140 | 296, 309, 282 |
| TypeScript, open | 228, 168, 255 | 437, 356, 366 |

## Next, in order

1. Time Python's open form, and both against a live cluster.
2. Both hold the tree as objects, at over 400 bytes an entry in Python. So 300 million entries still need key ranges, or the Rust auditor.
