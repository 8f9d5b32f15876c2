# Runs of the store

All are release builds, on AMD EPYC virtual machines of 32 cores and 128 GiB. No run used a real bucket. No answer was wrong.

## What it costs a root

`bench/cluster/store.sh target/release/rootbook`: three ledger nodes of 6 cores, a proof server, a relay and two auditors share one disk with the store's folder. There are 20 million entries,
80 streamed batches of 50,000 skewed rows, and 5,000 checked proofs a second. The three builds ran in turn on a machine with nothing else, and no AVX-512. Each cell has the runs in order, in ms, as p50 / worst.

| Build | Close to root | Close to cosigned | The busiest ledger node's CPU, in s |
|---|---|---|---|
| `2124f31e` | 13.4 / 497; 12.5 / 101; 11.3 / 23 | 82 / 589; 60 / 109; 59 / 90 | 77; 70; 66 |
| `61ff8d5d`, the anchor alone | 11.4 / 25; 13.9 / 368; 14.3 / 63 | 61 / 97; 63 / 371; 63 / 95 | 67; 61; 69 |
| `016d5d13`, the store | 11.4 / 51; 13.1 / 22; 13.6 / 21 | 61 / 93; 61 / 92; 62 / 98 | 49; 49; 47 |

Any cost is smaller than the spread between runs. The older builds' slow roots and extra CPU were not looked into. They may be the first daily pin, which falls within so short a run.

The store's build then took 80 more batches, while its ledger nodes' metrics were read about every 30 ms. Roots took 11.0 / 21, 13.1 / 20 and 13.3 / 26.

| Ledger node, by its turn to write | `stored` trails the root | Its keeper's CPU in 45 s | Longest `keeper_behind_seconds` | Peak MiB |
|---|---|---|---|---|
| First | Under one reading / 33 in every run | 7.2; 6.9; 6.8 | 1.9; 1.6; 1.4 | 2,783; 2,814; 2,823 |
| Second | 251 / 286; 251 / 280; 252 / 277 | 1.9; 0; 1.5 | 5.3 | 2,597; 2,347; 2,554 |
| Third | 503 / 533; 505 / 532; 505 / 533 | 0.5 | 10.5 | 2,473; 2,470; 2,436 |

The older builds' nodes had 1,950 to 2,035 MiB after the first 80 batches. These runs reach only small blocks and the scrub. No real cluster was run at full load until a medium block.

## A day of one slice

`cargo run --release -p rootbook-archive --example full_day -- uniform 64`, and `skewed 64`, once each, with the library of `e0c74013`. The machine was overloaded, with a load average of 70 to 330.

It makes 174,080 batches of a 64th of the full ledger: 4.7 million entries, and 781 changed entries a batch. Every header is signed and has the true root. `Keeper::catch_up` makes all blocks and snapshots.
The store is in memory, and each request takes 30 ms and its bytes at 80 MB/s. The keeper runs on a paused clock, so its waits are counted apart from its CPU, and their sum is an upper bound.

Amounts are the benchmark's, of about 6 bytes. A sixteenth of changes are deletes, and inserts fill those places again. So no tag is new, and each that was would add 35 bytes.

| Bytes a change, over 102 million | Uniform | Skewed |
|---|--:|--:|
| Batches; small blocks; medium blocks | 50.8; 42.0; 38.0 | 50.8; 31.7; 21.6 |
| The large block | 9.90 | 9.47 |
| Its snapshot | 1.95 | 1.95 |
| Cells | 2.71 | 2.71 |
| Fronts and headers | 1.16 | 1.16 |
| **Kept** | **15.7** | **15.3** |

A whole ledger shares each header between 64 slices. With 30 cosignatures the last row is then 0.3, and the sum 14.9, by arithmetic. Batches' own objects stay for eight to nine days, so until then add 50.

| One job | CPU in s: uniform; skewed | Waits in s | Reads | The worse sum, times 64 | It is due every |
|---|---|---|---|---|---|
| A medium block | 1.30; 1.19 | 2.35; 1.69 | 303, of 131; 89 MB | 3.9 minutes | 17 minutes |
| A large block | 96; 102 | 70; 68 | 29,058, of 5.1; 3.3 GB | 3.0 hours | 18.2 hours |
| Its snapshot, and the check | 15.7; 16.5 | 9.6 | 356, of 1.4 GB | 28 minutes | 18.2 hours |
| An interim snapshot | 14.9; 8.4 | 6.4 | 481, of 1.2; 0.8 GB | 23 minutes | 3 in 18.2 hours |

The last three share a thread, which is so busy for 4.6 hours in 18.2. A small block does not scale this way, since a whole one has 4 parts and not 64. Its CPU does: 0.034 s times 64, in 32.
All together come to 0.3 of a core.

| 300 proofs at evenly spaced batches, 4 at once, in ms | Uniform: p50 / p99 / worst | Skewed |
|---|---|---|
| In the large block | 521 / 848 / 1,025 | 430 / 611 / 643 |
| After it, in medium and small blocks | 317 / 771 / 799 | 233 / 310 / 358 |

Each is of one entry, with nothing cached but the policy and the header. It was verified against the root, and its balance compared with the generator's. A command must also find the header and cosignatures,
and each further asset reads and hashes a cell of its own. Neither was timed at this size.

The changes of 8 and 200 entries in the large block took 94 and 103 ms. With skewed keys they were 99,000 and 2.1 million changes, and took 175 ms and 2 s.

## Ten million batches

`bench/history/aged.sh BATCHES` at `016d5d13`. The example `long_life` writes the signed history of eight entries in one slice straight into a folder, with an edition of the policy for each hour.
One ledger node is restored from it, and runs with a relay and a proof server. There are no auditors or cosignatures, so neither was timed. Each receipt's batch and balance are checked.

| Seconds | 10,000 batches, three runs | 10 million, one run |
|---|---|---|
| `restore` | 0.52 to 0.73 | 2.27 |
| All three nodes are first ready | 1.37 to 1.43 | 1.43 |
| A restart: ledger node; relay; proof server | 1.26; 0.22; 0.21 at worst | 1.27; 0.22; 0.21 |
| 100 runs of `submit` straight after the start, until all are stored | 1.76 to 2.21 | 1.85 |
| `status`; `pin`; `pins` | 0.01; 0.02; 0.04 at worst | 0.01; 0.03; 0.03 |
| `prove --at`, `--id` and `--at --offline` | 0.02 to 0.05 | 0.03 to 0.06 |
| A backup of 100 new batches | 0.24 to 0.30 | 1.09 |
| The store | 10,709 files, 17 MB | 1.6 million files, 10 GB |
| Names in the largest folder | 1,000 | 2,000: editions and their second copies |
| The newest edition | The 3rd, of 413 bytes | The 1,466th, of 2,972 |
| MiB of memory: ledger node; relay; proof server | 95; 54; 68 at worst | 115; 82; 82 |

A second run had its folder in memory. It took 1.53 s to restore and 0.70 for the backup, and the rest was alike. There a sweep with nothing to remove took 41 ms, against 9 to 15 at 10,000 batches.

**Cutting the retention to a second did not finish.** At 10,000 batches the floor rose in 1 or 2 s, and all was swept in 7. At ten million it had not risen when each run's time ended, the second after about three minutes.
The likely cause, from the code: the keeper holds each group of headers against the node's own, oldest first, while a node that was just restored is still fetching them, newest first.

`restore` writes at most 131,072 headers, and a backup looks back at most 64 large blocks, so both have stopped growing by this age.

**One thing does fill.** Ledger nodes and relays keep every header on their own disks, at 365 bytes each: 3.7 GB here, and 161 GB after seven years at two batches a second.
The nodes above were still fetching theirs, in the background. On the overloaded machine that went at 5,000 to 8,000 a second, which makes up to a day for seven years.

Fronts take 545 bytes a batch with one slice and 11 KB with the usual 64, however little changes. That is why this ledger has one.
A first backup of a small ledger copied about 1,500 objects a second on the overloaded machine, with one core busy. It was stopped, and the script makes that copy with links.

## Genesis and restore

`bench/history/restore.sh ENTRIES BATCHES` at `016d5d13`, once each, with one ledger node and a proof server. Both are killed and lose their data. The commands have 8 cores, and the store is a folder
that is dropped from the page cache first. The root must come back the same, and ten more batches' proofs must match the model. Memory is the peak of `RssAnon`, read every 0.1 s. No limit enforced it,
and it leaves out the page cache.

| Entries; batches | Genesis | `restore` | The ledger node is ready after; the proof server after a further |
|---|---|---|---|
| 30 million; 20 | 14 s, 892 MiB | 3 s, 514 MiB | 1 s; 3 s |
| 300 million; 190 | 228 s, 633 MiB | 64 s, 469 MiB | 10 s; 29 s |

That restore starts from a fresh snapshot. Just before the next one it must also read 32,768 batches' blocks, as an interim snapshot does. From that row above, times 64, this is 75 GB and 950 s of CPU:
two minutes on 8 cores, and ten at 1 Gbit/s. While a large block is being made, the newest snapshot is up to 25,000 batches older still, which makes 120 GB. So 15 minutes need about 2 Gbit/s.

With `SNAPSHOT=1 MEMORY_MIB=500 CHANGES=1000` and 80 million entries, which take 3,816 MiB, genesis peaked at 693 MiB. The keeper then made and checked a snapshot in 158 s, while its ledger node peaked at 440 MiB.
That run's time ended before its restore did.

An earlier run of 150 million entries with `SNAPSHOT=1 MEMORY_MIB=900` failed before its snapshot. With so little memory the proof server fell 45 s behind the full load, and the generator gave up.
The ten million batches were being written to the same disk. At 30 million entries, with 500 MiB and full batches, the ledger node peaked at 1,142 MiB. The keeper does not size itself to that setting.

## Through a large block on real processes

One run, by hand: six nodes on a folder, 20,000 entries in 4 slices, and 134,000 streamed batches of two rows. The keeper made medium blocks, snapshots and one large block.
At ten batches on and around their bounds, `reconcile` agreed with a separate model of the books, and `prove` gave its balance with a cosignature.
Batch 70,001 was then pinned, and a retention of 2 s raised the floor to 133,900. The pin still gave its receipt, also after every node's data was deleted and `restore` had run.
