# A ledger with many assets

## The problem

With 65,536 assets, a batch of 100 rows took 16 to 19 times the CPU that it took with 200. An open auditor's memory rose from 0.35 GB to between 1.1 and 4.3.
Each touched slice copied and encoded all its totals, the restart cache encoded them twice more, and followers summed all 64 slices again. Printing a total took a third of an auditor's time.

## The floor

The spec hashes a touched slice's whole totals. At two million entries, 100 rows touch 50 slices of about 25,000 assets each. That is 42 MB, or over 20 ms on each node, and only another commitment would spare it.

## The changes

| Change | Spares |
|---|---|
| Totals lie in pages of 128 assets, which versions share | The copy, and most of the memory |
| A follower keeps its sum, and adds what changed in the pages that differ | Summing 64 slices, which an auditor did twice |
| The cache's note has a part for each asset | Encoding, and writing half of a slice's totals whenever an asset came or went before them |
| A total is divided by 10¹⁹ at a time, and a gauge is set only if it has changed | Most of the printing |

They were timed together, once, on real nodes with two million entries. The new figures are of a debug build and the old of a release build, at different times on a busy machine.

| CPU for a batch of 100 rows, in ms | Ledger node | Proof server | Open auditor | Over that with 200 assets |
|---|---|---|---|---|
| Before | 191 | 346 | 864 | 16 to 19 |
| After | 172 | 167 | 266 | 8.0 |

The auditor held 0.68 GB. **The aim of under 5 is not shown.** A fifth of what is left is the floor's hashing. Over two fifths is counting and encoding the totals for it, with copies that a release build inlines.

## Next

1. Time a release build.
2. Keep each page's count as it changes, which spares one of the two passes over a slice's totals.
3. An auditor still lists, sorts and writes every asset's sum for each batch, in `sums` and in `totals.log`.
