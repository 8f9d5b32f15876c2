# Naming the disputed entry

`explain` was the last command to be timed. Replaying the evidence took milliseconds, but with two dumps of 20 million
rows and the wrong entry near their end it took 14.7 s, where `root` on one such dump took 1.2 s. The sort ran on 16
cores. Then, to find the entry's account, one core tagged every row again until it met that path.

| Option | Outcome |
|---|---|
| Tag on every core the second time | Not built. It repeats the work of the first pass. |
| Keep every account of the slice | Not built. The sort's rows have a fixed size, and accounts do not. |
| Keep each entry's line, which the sort already knows, and parse only the block with that line | Chosen: 1.3 s. |

The sort also wrote all 64 slices to scratch files in order to use one, which at 56 bytes a row is 17 GB for 300
million. It now keeps only the disputed slice. Both figures are of 16 shared cores: one run before, and the median of
three after.
