# What the fixes after 19374bec cost a root and a proof

`19374bec` and `ed35b873` ran in turn, three times each, on an idle AMD EPYC of 32 cores:

```sh
rootbook bench cluster --streamed --seconds 20 --auditors 2 --relays 1 --provers 2 [--store s3://BUCKET/PREFIX]
```

That is a million entries, 50,000 changes every 500 ms and 20,000 proofs a second. The bucket was MinIO on loopback. Each cell has the three runs, in ms.

| | Folder, before | Folder, after | MinIO, before | MinIO, after |
|---|---|---|---|---|
| Close to root, p50 | 13.0, 10.8, 10.8 | 10.4, 10.8, 10.4 | 16.8, 14.5, 15.7 | 13.9, 15.2, 14.1 |
| The same, worst | 45.4, 16.3, 16.5 | 15.2, 16.3, 14.7 | 25.0, 20.6, 23.3 | 19.3, 19.0, 17.9 |
| Close to cosigned, p50 | 101.8, 88.3, 88.1 | 88.8, 86.9, 88.3 | 100.0, 93.3, 93.6 | 92.3, 95.4, 91.7 |
| Proof, p50 | 4.19, 3.96, 3.89 | 3.91, 3.96, 3.95 | 4.12, 3.99, 3.93 | 3.98, 3.96, 3.77 |
| Proof, p99 | 11.35, 9.59, 9.43 | 9.38, 9.63, 9.60 | 10.05, 9.73, 9.71 | 10.13, 9.81, 8.70 |

No difference is larger than that between runs of one commit. No proof was stale, failed or wrong.

`ed35b873` has the lease on freshness with its reads of the anchor, the durable reads of a folder, and the submitter's check of its clock at the close.
Later fixes were not timed. Among them, vouching under a peer's lease is on the path of a proof, and the check for a replica on that of the anchor. Nor were the full size, etcd, or a distant store.

## With a read of the anchor in each round of freshness

`19374bec` and `acded641` ran in turn in the same way.

| | Folder, before | Folder, after | MinIO, before | MinIO, after |
|---|---|---|---|---|
| Close to root, p50 | 9.6, 10.1, 9.3 | 9.1, 10.3, 9.7 | 12.3, 14.6, 14.3 | 14.4, 15.0, 12.0 |
| The same, worst | 28.9, 15.3, 14.9 | 11.6, 18.1, 25.1 | 17.2, 19.4, 17.8 | 45.0, 85.3, 55.1 |
| Close to cosigned, p50 | 86.4, 86.1, 86.3 | 83.1, 86.6, 85.1 | 85.1, 91.3, 90.3 | 96.5, 96.3, 90.3 |
| Proof, p50 | 3.70, 3.77, 3.89 | 3.64, 3.98, 3.81 | 3.74, 3.99, 3.77 | 6.06, 5.77, 5.35 |
| Proof, p99 | 9.40, 8.98, 9.74 | 8.61, 9.86, 8.98 | 9.12, 9.77, 9.15 | 28.13, 27.50, 25.82 |

A folder is unchanged. With MinIO a proof takes about 2 ms longer, and three times as long at p99, and the slowest root took 45 to 85 ms.
Both halves of a run together took 371 to 397 CPU seconds, up from 315 to 337. No proof was stale, failed or wrong.
The two commits differ by many fixes, so that the read is the cause rests on the folder's figures. The full size, etcd and a distant store were not timed.

## With the anchor's spare and a proof server's last batches

`19374bec` and `24b90192` ran in turn in the same way. Only each run's last second was kept, so each figure is one batch, or the p99 of about 20,000 proofs.

| | Folder, before | Folder, after | MinIO, before | MinIO, after |
|---|---|---|---|---|
| Close to root | 10.8, 10.0, 13.3 | 9.0, 10.8, 8.5 | 12.8, 14.7, 16.1 | 31.6, 13.8, 14.4 |
| Close to cosigned | 85.2, 84.4, 88.3 | 80.5, 86.4, 94.9 | 97.1, 93.1, 100.6 | 105.9, 93.1, 98.5 |
| Proof, p99 | 8.3, 8.6, 9.2 | 8.1, 9.5, 8.7 | 10.1, 8.0, 9.1 | 24.1, 23.1, 26.5 |

Both halves of a run together took 355 to 384 CPU seconds, up from 311 to 340. No proof of a whole run was stale, failed or wrong. These show no cost beyond that of the table above.

## With a tag that syncs each slot on MinIO

`19374bec` and `7ebcb316` ran in turn in the same way. In the second run of `7ebcb316` and the third of both, the machine waited 39 to 54 s for its host's processors.

| | Folder, before | Folder, after | MinIO, before | MinIO, after |
|---|---|---|---|---|
| Close to root, p50 | 9.3, 9.6, 12.9 | 9.4, 10.1, 12.5 | 11.5, 12.9, 18.7 | 16.4, 23.6, 22.9 |
| The same, worst | 35.0, 16.1, 29.7 | 14.7, 14.2, 20.8 | 14.3, 17.2, 26.1 | 66.5, 98.8, 133.1 |
| Close to cosigned, p50 | 89.6, 83.8, 96.8 | 83.1, 84.0, 93.8 | 86.2, 88.2, 103.5 | 94.6, 117.1, 111.5 |
| Proof, p50 | 3.67, 3.81, 4.51 | 3.80, 3.80, 4.27 | 3.75, 3.87, 4.36 | 5.27, 6.96, 6.62 |
| Proof, p99 | 9.4, 9.7, 15.9 | 9.0, 8.7, 11.0 | 9.4, 9.5, 11.4 | 27.5, 39.9, 30.3 |

A folder is unchanged. With MinIO a root takes 4 to 5 ms longer where both runs of a pair met the same conditions. Both halves of a run together took 375 to 427 CPU seconds, up from 317 to 365.
No root was late, and no proof was stale, failed or wrong.

The last code, `67ee8fe5`, also notes when each piece of a submit arrives. It ran against `19374bec` in the same way, and no run waited over 2 s for its host.

| | Folder, before | Folder, after | MinIO, before | MinIO, after |
|---|---|---|---|---|
| Close to root, p50 | 10.1, 9.2, 10.3 | 9.1, 9.5, 9.9 | 12.3, 13.4, 13.0 | 15.0, 17.0, 18.8 |
| The same, worst | 37.2, 14.8, 14.8 | 11.6, 16.9, 14.2 | 16.9, 19.6, 19.2 | 64.8, 109.2, 103.9 |
| Close to cosigned, p50 | 95.6, 83.5, 86.0 | 82.9, 84.1, 84.9 | 86.6, 89.9, 89.3 | 93.2, 98.2, 96.6 |
| Proof, p50 | 3.82, 3.74, 3.88 | 3.74, 3.77, 3.86 | 3.61, 3.84, 3.89 | 5.26, 5.78, 5.60 |
| Proof, p99 | 9.4, 9.2, 11.0 | 9.7, 9.3, 9.5 | 8.8, 9.5, 9.5 | 27.2, 27.6, 27.9 |

Both halves of a run together took 357 to 386 CPU seconds, up from 312 to 335. No root was late, and no proof was stale, failed or wrong.
