# Large batches without a coarse tree

Outlines went with the copy-on-write tree. See [the in-place engine](in-place-engine.md).

## The problem

A ledger made with `--max-rows 500000` set aside room for 100 whole versions of such batches. At 300 million entries in 32 GiB, every
batch then took twice as long, and [a million changes a second](full-load.md#a-million-changes-a-second) were out of reach.

I had blamed the coarse tree alone. But the benchmark also counted 50,000 `pread` calls in a batch of 50,000, with nothing read from the
disk. Even the coarsest tree left no room for the segments in the estimate, so they were read as if cold, though the window that would push them out had never come.

## Options

Sizes are worked out for 300 million entries and 100 versions of 500,000 changes. Beside the segments, 14.4 GB are there to spend. Only the last option was built.

| Option | Tree, window's nodes, window's records | Why not, or why |
|---|---|---|
| As it was: buckets of 39 | 1.2, 9.7 and 3.9 GB | Over, before any unfolded change. |
| Keep the fine tree, and let large batches take the page cache | 4.8, 12.3 and 3.9 | Usual batches are quick. Large ones would miss the cache by the hundred thousand, and a slab never gives its memory back. |
| Coarsen the tree when large batches come | as the first | It ends where the first began. Merging and splitting again would also copy every record into the overlay. |
| Outlines down to nodes of 286 records | 4.8, 4.8 and 3.9 | Cheaper proofs, but under 1 GB is left for unfolded changes. |
| **Outlines down to nodes of 1,144 records** | 4.8, 3.1 and 3.9 | The nodes fit in what a window of usual batches has anyway. |

A batch of 500,000 replaces nearly every node of the top ten levels, but those are only 350,000. The other 1.9 million lie
below, and an old version needs them for nothing but proofs. The records to make them again are already kept, for folding.

## Details

- **Finding a prefix in a batch.** A bucket's chain could be read back to an old version, but a split or a long chain starts it afresh. So a read does what a
  fold does, and takes the segment and each batch's sorted changes. Their paths are not stored, so each batch has a directory of 1 to 2 bytes a change.
- **A ledger that shrinks.** The edge follows the count, and an older, larger version shares nodes with a smaller one. At first the older took the
  higher edge, so after a mass delete one proof could have rehashed a whole slice. Now a batch sorts what it replaces by the deepest edge in the window.
- **Outlines do not put off cutting the window short.** Nodes and records have a slab each. Memory that outlines free cannot hold records, so outlines
  start at a fixed share for nodes, and not when the whole is nearly spent.

Six faults were planted by hand, in what is freed, when, and which batches are read. Two passed the first tests, which now check each version with a batch
staged over whatever was just freed, and cross an edge with a batch of one delete. The simulator sets no memory limit and so makes no outlines. With them forced on by a local edit, 700 seeds passed.

## What it costs

- A proof under an outline takes about 30 times as long, most of it hashing. Taking untouched subtrees from the oldest whole version would save some of that, and was not tried.
- Room for unfolded changes is now promised for usual batches only. A long run of large ones writes 143 MB a batch, and wrote 81.
- With default settings, each batch builds the directory and sorts its nodes into two lists. The time to root is within the old range, but its median was up to 3% higher in each of three
  series. Restoring the old order in which slots are reused did not change that.

## Left

A ledger node takes 310 to 330 ms for a large batch on Zen 3, and one root in six to twelve is late. I did not find out why.
The usual batch at 300 million entries is no faster than before: 18 to 20 ms with buckets of 4, and 20 to 21 with buckets of 12 in half the memory.
