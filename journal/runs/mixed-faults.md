# Twelve runs with mixed faults

A model that tested the core ran `7a53e275` as real processes on one machine. Its recorder and checker are apart from the project's, and are not in this repository. The checker's own test, with doctored records, was not run.
Every run had 20,000 opening rows, and the machine's load ranged from 14 to 185 on 32 cores.

**In 1,173 faults, 25,290 batches, 78,018 proofs and 3,623 receipts, the checker found no wrong proof, lost batch, second header, applied rejection or old root called fresh.**
Its nine violations are all in the last column. None became a find.

| Run | Faults | Batches | Proofs | Receipts | Violations |
|---|--:|--:|--:|--:|---|
| r1 | 116 | 1,411 | 5,502 | 343 | |
| r2 | 71 | 1,075 | 5,656 | 295 | `restore` refused beside a majority that was only cut off, as documented. The recorder now stops it. |
| r3 | 88 | 1,656 | 6,542 | 324 | |
| r4 | 159 | 3,741 | 6,058 | 320 | Twice, a killed `anchor found --lost` had finished, and its repeat said so. The recorder now accepts that. |
| r5 | 69 | 4,018 | 8,396 | 339 | `backup` refused a store that was put back, as documented. |
| r6 | 153 | 3,043 | 5,877 | 318 | |
| r7 | 124 | 2,302 | 6,901 | 353 | |
| r8 | 57 | 432 | 10,364 | 337 | A ready proof server gave 503 while the other key range was starting. |
| r9 | 60 | 2,612 | 10,322 | 463 | The same. And a faulty PUT was told `fenced` on its retry after a 504, which is [a lead](../open-leads.md#submitters-and-the-postgresql-recipe). |
| r10 | 122 | 2,493 | 1,444 | 102 | With the store silent, two moved ledger nodes were still copying the queue after 105 s, and the run ended before they did. A 503 for a batch that, by the heads seen 2 s later, had left the window. |
| r11 | 81 | 1,331 | 6,249 | 148 | |
| r12 | 73 | 1,176 | 4,707 | 281 | |

These were the recorder's flags:

```text
r1: --seed 101 --seconds 180 --store minio --tight
r2: --seed 102 --seconds 180 --store etcd --disasters all
r3: --seed 103 --seconds 240 --store etcd --operations store_back,store_back,store_rot,store_rot,move_store,lose_anchor,move_node,move_node,backups --busy 1 --settle 80 --makers 2
r4: --seed 104 --seconds 240 --store minio --operations store_rot,move_store,lose_anchor,move_node,backups --busy 1 --retention 20 --pause 0.03 --rows 50 --makers 2
r5: --seed 105 --seconds 200 --store etcd --operations store_back,store_back,store_back,demand --busy 0.9 --settle 80 --makers 1 --retention 15 --pause 0.05 --rows 50
r6: --seed 106 --seconds 200 --store folder --operations store_rot,store_rot,move_store,lose_anchor,backups,demand,signing_key --busy 0.8 --retention 10 --pause 0.05 --rows 50 --makers 2 --ledgers 3
r7: --seed 107 --seconds 200 --store etcd --tight --faults store,store,process --stretch 2 --operations move_node,swap_ledger --pause 0.05 --rows 100 --ledgers 3
r8: --seed 108 --seconds 220 --store minio --disasters all --operations move_store,lose_anchor,move_node --idle 0.3 --ranges 2 --ledgers 3 --makers 2
r9: --seed 109 --seconds 240 --store etcd --operations store_back,move_node,demand,runbook --busy 0.8 --ranges 2 --ledger-ranges 2 --roles worker,ledger,prover,relay --ledgers 3 --makers 2 --memory-mib 64 --pause 0.05 --rows 200
r10: --seed 110 --seconds 240 --store etcd --store-away hold --faults process,network,harm --operations move_node --tight
r11: --seed 111 --seconds 200 --store minio --idle 0.6 --dead ledger-1,ledger-2,relay-1 --faults process,network,store --operations backups
r12: --seed 112 --seconds 200 --store etcd --disasters all --rough --operations move_store,lose_anchor,store_back --ledgers 3
```

## Why proofs fail while a server is up

These requests got no proof in r3 to r12:

| Answer | Requests |
|---|--:|
| The connection was refused | 4,897 |
| 503, the proof server is catching up with the ledger | 3,844 |
| 503, the ledger's history cannot be read now | 408 |
| No answer in time | 153 |
| 503, no server for that key range answers | 53 |
| The connection was reset | 10 |
| 503, batch N is not here yet | 7 |
| The connection was closed | 1 |
| 503, the root left the window while it was being proved | 1 |
| 503, the server is stopping | 1 |

Most went to servers that were stopped, cut off or catching up, or needed a store that could not be read. Three more causes may be part of [the 9% at full size](full-size.md), which is not shown:

- With the only auditor down, `/v1/checks` at 2,000 a second got 7,701 answers of 503 in 15,922: "limit of 4096 waits for roots". Each waits 5 s, so a server takes 819 a second. This was seen once.
- With the ledger silent, each request with `catch_up=true` waits out a round of 500 ms or more, in one of 8,192 places. This was read, since the busy machine spoilt its measurement.
- In r8 and r9, a server with a key range passed `/readyz` while it reached no holder of the other range, and refused those proofs.

## The finds

Each control passed. For the first six it is the same flip in a folder store.

| Script | Showed the fault | 19374bec |
|---|---|---|
| [unreadable-batch-is-never-written-again](../bugs/unreadable-batch-is-never-written-again.md) | once, and once by hand | unclear: the drill hung |
| [unreadable-pack-is-never-collected-again](../bugs/unreadable-pack-is-never-collected-again.md) | once, and once by hand | not run |
| [unreadable-pack-keeps-later-cosignatures-out](../bugs/unreadable-pack-keeps-later-cosignatures-out.md) | twice | has it |
| [unreadable-batch-stops-a-restore-that-a-relay-could-serve](../bugs/unreadable-batch-stops-a-restore-that-a-relay-could-serve.md) | twice | unclear: the restore hung |
| [unreadable-batch-holds-up-a-returning-auditor](../bugs/unreadable-batch-holds-up-a-returning-auditor.md) | twice | not run |
| [mended-object-still-stops-backups](../bugs/mended-object-still-stops-backups.md) | once, and once by hand | not run |
| [slower-uploads-go-one-at-a-time-for-good](../bugs/slower-uploads-go-one-at-a-time-for-good.md) | twice | **passes** |
| [slow-anchor-makes-a-level-server-say-stale](../bugs/slow-anchor-makes-a-level-server-say-stale.md) | twice | **passes** |
| [full-batch-never-passes-a-thin-line](../bugs/full-batch-never-passes-a-thin-line.md) | twice | not run |
| [thin-line-has-a-sound-store-called-damaged](../bugs/thin-line-has-a-sound-store-called-damaged.md) | twice | not run |
