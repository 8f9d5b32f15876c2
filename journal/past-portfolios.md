# Where a past portfolio's time goes

## The problem

At 300 million entries, on a MinIO of four, 200 assets took 9 s at batch 100 and 26 s at batch 900. The target is 1 s. [Halving the requests](reading-the-past.md#a-portfolio) had gained little, and nobody knew why that store gave only 150 reads a second.

## The cause

**An erasure-coded MinIO reads a whole aligned MiB for any range,** and the server that was asked fetches three quarters of that from its peers. These are the bytes that its processes read and wrote, for each of 80 requests:

| Asked for | The server reads | Its peers send |
|--:|--:|--:|
| 12 | 1,052,450 | 789,564 |
| 33,000, a cell's share of a small block | 1,052,458 | 789,575 |
| 3,100,000, a cell's share of a snapshot | 4,198,542 | 3,149,170 |

Each machine of that run kept to one MinIO server. So all of a portfolio went through that server's link.

| By arithmetic | Small blocks | Requests | Wanted | Into that server | The time that it took makes |
|---|--:|--:|--:|--:|--:|
| Batch 100 | 2 | 600 | 0.63 GB | 0.95 GB | 106 MB/s |
| Batch 900 | 15 | 3,200 | 0.70 GB | 3.06 GB | 118 MB/s |

`bench/history/portfolio.sh` shows the same on one machine. It has an eighth of the ledger and of the assets, so cells are as large and as far apart, and every link carries 150 MB/s.
The proof server reads through one address, or through a name with all four. The bucket's client shuffles a name's addresses, so that needs no new code.
These are six runs each of a release build, in two turns, on a machine whose load was about 200. Bytes include the keeper's scrub.

| 25 assets | Through | Seconds | Median, times 8 | Between MinIO's servers | CPU, in s |
|---|---|---|--:|--:|--:|
| Batch 100 | One | 1.4, 1.2, 1.0, 1.9, 1.2, 1.7 | 10 | 121 to 190 MB | 0.95 to 1.4 |
| | All four | 0.8, 0.9, 1.8, 2.2, 1.3, 0.9 | 9 | 114 to 181 MB | 1.05 to 1.6 |
| Batch 900 | One | 3.6, 3.2, 3.1, 3.3, 2.8, 2.7 | 25 | 384 to 457 MB | 1.3 to 1.6 |
| | All four | 2.5, 2.1, 1.9, 2.2, 1.4, 1.3 | 16 | 376 to 445 MB | 1.3 to 1.7 |

**A second run of the script, beside other builds, was slower and showed little gain.** Batch 900 took 4.3, 3.5, 3.4, 3.9, 3.1 and 3.2 s through one server, and 4.2, 2.9, 3.8, 3.2, 2.2 and 1.5 through four. Batch 100 took 1.4 to 3.2 and 1.7 to 3.1.
Through one, batch 900 never beat the 2.6 s that its link needs, and through four it did in 8 runs of 12. I take the rest for threads of low priority that were short of cores. No quiet machine was to be had.

On idle cores the processor should not be the limit. A cell takes 40 ms, and 55 with 15 blocks. SHA-256 is a third of that, receiving a sixth, and no other function over 7%.
Nor is pacing: the link was full, and `past.entries_per_s` lets 15 million entries through at once, where a portfolio has 14.7.

## The floor of this format

A proof needs every entry of its cell, and 200 tags lie in 195 of 4,096 cells. A cell is 3.1 MB of a snapshot, and its share of each block since. A reader takes the largest block that has been made, and all of its share.

| The batch's age | Each cell also needs | Bytes for 200 | At 250 to 150 MB/s |
|---|---|--:|--:|
| It has a snapshot | Nothing | 0.62 GB | 2.5 to 4.1 s |
| Batch 900 above | 15 small blocks of 25 to 33 KB | 0.7 GB | 2.8 to 4.7 s |
| Up to about a day | On average 8 medium blocks, of 0.54 to 0.95 MB | 1.5 to 2.1 GB | 6 to 14 s |
| Older | A large block's 16 MB | 3.8 GB | 15 to 25 s |

All are by arithmetic, from [the store's sizes](runs/store.md#a-day-of-one-slice). The first row also takes 8 CPU seconds, which is a second of every core.
**So no batch can be proved in 1 s on such a machine, and the runs at full size measured the cheapest ages.** Only [deeper cells or a served pin](crowds-and-outages.md#requests-to-the-store) lower that.

## Options

| Option | Gain | Verdict |
|---|---|---|
| **A name for all of MinIO's servers** | At batch 900, a third of the median in one run and a seventh in the other. By arithmetic 5 s in place of 26, on idle cores | Taken. It is set-up alone, and `bench/machines` has `STORE_NAME` for it |
| One request for the cells that share a MiB | By arithmetic, 1.7 GB into the server in place of 3.1, but 1.1 GB to the proof server in place of 0.7 | Not built. Only small blocks are so dense, and they serve only the last 17 minutes. With that name, or on a bucket that reads only what is asked, it would lose |
| Hashing each snapshot entry's path once, not twice | About a twentieth of the CPU | Not built, since the link is the limit |
| More threads or cells at once | None while the link is full | They would take from the newest proofs |
| Taking unchanged entries from the server's own tree | None | An entry that has changed since needs the snapshot, and every chunk has some |
