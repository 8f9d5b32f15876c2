# What the archive takes: asset lists and inodes

## Asset lists

Every batch held its own copy of the asset list, in its file and in memory. The cache counted only the table and slices, so
32 MiB of small batches could hold gigabytes of lists. The window of 100 roots held 100 more.

| Option | Result |
|---|---|
| Count the lists in the cache | It leaves the window's copies. Not built. |
| One shared base and a short tail | By arithmetic, batches of 300 new assets each would still make 218 bases, of up to 3.6 MB. Not built. |
| Shared runs, each under half the one before | Chosen. A new version copies at most 256 names, apart from rare merges. Up to 256 assets are one run, and so one look-up as before. |
| On disk, each batch's new names in its own file | Pruning or damage to one file would make later ones unreadable. Not built. |
| On disk, the newest list, twice | Chosen. It is rewritten whenever it grows, so those writes are not reduced, only the space. |

The feed still sends the whole list whenever it grows, so a follower shares what it decodes with the list before.

One ledger node, relay, proof server and auditor, 16 slices, `memory_mib = 512`, names of 20 characters, and one `submit` for
each batch. One run each on a busy 32-core machine: 0.3.0's release build, and a test build of the new code.

| Resident MiB, from 20,000 assets with one more in each batch | 0.3.0 | Now |
|---|---|---|
| Ledger node at batch 0, 600, 1,200 | 300, 1,502, 2,851 | 198, 343, 361 |
| Relay | 77, 1,078, 2,022 | 83, 132, 126 |
| Proof server | 264, 492, 492 | 242, 342, 342 |

| Archive bytes for each batch | 0.3.0 | Now |
|---|---|---|
| In that run | 428,004 | 3,894 |
| Empty batches, with 65,536 assets | 1,380,094 | 3,830 |

With `init`'s own number of slices, the new code's ledger node took 280, 384 and 430 MiB, and a batch 13,158 bytes.

One cost is left, and does not grow with time: each slice keeps a total of 32 bytes for every asset up to the last that it holds.
With 65,536 assets that is 2 MiB a slice, which `memory_mib` does not count.

## Inodes

Eight days are 1.38 million batch files. Many batches to a file would remove that, but batches arrive in any order, are repaired
one at a time and are pruned from one end, and 0.3.0's files must stay readable. That would be a second format with an index. So
inodes are treated as bytes already were: the archive takes no more than it leaves free.

That alone would not have been enough. A ledger node pruned nothing until its tree was restored, which waits for the log, which
needs a new file. So a start on a full disk could wait for ever, for bytes as for inodes. The node now reads its segments' batches
first, and prunes below them. It also looks at the disk every 5 s, since a node whose log is stuck gets no batch to prompt it.

On a tmpfs with 1,500 inodes, after 1,600 batches, 0.3.0 had left none free and the new code 738. Both rejoined there after a
restart with none free, so that run did not show the wait. `cargo test -p rootbook-ledger inodes` does, on a disk in memory. With 400
inodes neither could write its archive, since a ledger node needs up to about 700 deltas, and only the new code named the cause.

## Rare cases and details

These held at 0.4.0, when [the manual](manual.md) was cut down to the usual cases. Each heading names the section that had them.

### Retention

This is a month's bill for 300 million entries and 100,000 changes a second, scaled from [one slice's measured day](../docs/performance.md#on-one-machine). The prices are S3 Standard's list prices, from memory and with no discount: $0.023 for a GB, $5 for a million writes and $0.40 for a million reads.
Backups and traffic are extra. The nodes read up to 130 TB a month, so keep them in the bucket's region, and not behind a metered gateway.

| At the end of | Stored | Storage | Requests | Reads for proofs | A month |
|---|--:|--:|--:|--:|--:|
| The first month | 8 TB | $190 | $140 to $230 | $150 to $210 | $480 to $630 |
| The seventh year | 335 TB | $7,700 | $140 to $230 | $150 to $210 | about $8,100 |

The reads for proofs are priced at their caps: however many users ask, the ledger nodes read the anchor for them at most 143 times a second as a rule, and about 200 at worst. In [two short counts](runs/first-fixes-tested.md#the-scripts-of-earlier-finds) they added about $120.
Even empty batches, twice a second, add 2 GB a day, and $145 a month in requests. Each ledger node and relay also keeps every header on its own disk, at 23 GB a year, and a cache of 4 GiB.
