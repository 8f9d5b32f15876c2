# Two hours at the brief's rate

## The question

No run of hours existed. Do memory, disks and times stay flat while every size of block is packed, snapshots are made, history expires, a backup follows and statements are made?
One machine cannot answer it: nothing else may load the machines, and each role's disk and memory must be its own.

## The answer

**Memory and the nodes' disks stayed flat, and no answer was wrong.** All 14,400 batches were published and cosigned, and the last root was the model's.
**Times did not stay flat, and three roots were later than 500 ms.** They rose and fell with the cores that the hosts took. In the second hour the store became too slow for packing, the backup and statements.

| What | Result |
|---|---|
| Close to root, p50 / p99 / worst | 25 / 101 / 977 ms |
| Close to a cosigned proof | 175 / 696 / 2,200 ms |
| Proofs | 143.7 million answered, in 29 / 3,660 ms. 266,899 failed, all in minutes 33 and 41 to 44 |
| Heap | Ledger nodes and proof servers about 5 GiB from minute 15 on, and auditors 2.1 to 2.3 |
| Disk | Ledger nodes 5 GB. Each MinIO server between 6 and 13 GB from minute 20 on, as history expired |
| Statements of the last two minutes | 74 of 77 were made and verified. They took 10 to 43 s for 50 minutes, and then up to 717 s |

![Times, memory and disks over the two hours](images/endurance.svg)

## What was not flat

| When | What | The hosts meanwhile |
|---|---|---|
| Minutes 31 to 100 | A second's p99 of proofs rose from about 40 ms to 240, and cosigned proofs from 170 to 380. Both then fell back | They took 2.3 of one proof server's four cores, for just that time |
| Minutes 41 to 44 | Nearly all the failed proofs, and the three late roots. Only 853 tries ended in an error, so the others ran out of time in the generator's queue | They also took 2.7 of the generator's eight cores |
| From minute 50 | Packing fell up to 18 minutes behind, and the backup ended about 15 behind. Three statements failed: two waited in vain for their last batch to be stored, and one for a relay | They took 1.2 of one MinIO server's two cores, and later 0.9 of another's |

These are coincidences in time, and no case was repeated on calm hosts. The short spans also make more packing than usual, and a snapshot every four minutes.

Three things were seen and not traced.

- `restore --drill` afterwards read that store at 2 MB/s, and was stopped after six minutes. So nothing showed that the store was whole, beyond the statements that verified.
- One auditor's disk grew by 1.3 GB between minutes 75 and 110, and then stayed.
- One ledger node found that the store lacked batch 6,144, and wrote it again from its cache. That batch was 18 minutes old, and so past the retention. Several nodes were tending the store by then, so I take it that another had just swept it.

## With the anchor in MinIO

A second ledger was to run beside this one, with the default anchor. Its roots fell behind at once, so it was used to [find why](minios-locks.md#a-slow-minio). **No run of hours exists with that anchor.**

## Method

The build was a release of `ebda8326`, which lacks the last fixes of 0.4.0. It ran on 17 virtual AMD EPYC machines, by [`bench/machines`](../bench/machines/README.md), whose `long_run.py` drew the picture.
There were 30 million entries, 50,000 skewed and streamed changes every 500 ms, and 20,000 proofs a second. The three ledger nodes and two proof servers had 4 cores, and the exchange 8.
The relay, an open and a blind auditor, and each of four MinIO servers had 2. So had the machine that the picture calls `users`, which ran `backup --follow` into a folder, and a statement 30 s after each had ended. The anchor was an etcd of three.
`ROOTBOOK_SPANS` was `32,128,512,1024`, and the retention ten minutes.
