# Seven more runs with faults

A model that had not written the code ran these on `c9b5118e`, as separate processes on one shared machine. None had a wrong answer.
The checkers were not tried with planted lies this time, and the one for the large runs never was.

## Ten million entries

There were 200 assets, five ledger nodes, two proof servers and two relays, with MinIO as store and anchor, all on 10 cores. A batch of 50,000 changes was due every 500 ms, through `rootbook submit`.
Users asked for 4,000 proofs a second in an open loop, half at the newest root and half among the latest 100. They gave up after 2 s, and tried the other server once. Each proof was checked by the spec, and against a model of the balances.

**The first run, with two auditors, was cut short** after 119 s and 236 batches, when its folder had grown to 21 GB. The leader was killed and paused, a proof server, a relay and an auditor were killed, and a ledger node and a proof server were wiped.
Of 479,351 requests, 478,049 were proved, in 8 ms at the median and 56 ms at p99. Of first tries, 38,015 got 503 "catching up", 32,209 of them at the wiped server, and 6,714 lost their connection or got none.
1,290 requests failed at both servers, all as the script killed the cluster, and 12 have no last answer on record. The record of submits was lost, so freshness and the final root were not checked.

**The second, with one auditor, was complete.** Its 122 batches in 61 s were each saved by the first `submit`, and every node ended on the root that the checker had computed from all entries.
Of 241,852 proofs, none was wrong, called an old root fresh or went back. Five receipts of five were right.

| Phase | Requests | Answered by neither server | `stale` | Proof p50, p99 | Due to saved: p50, max |
|---|--:|--:|--:|---|---|
| Calm, 8 s | 32,623 | 0 | 0 | 7, 35 ms | 0.13, 4.26 s (the maximum probably ran into the next fault) |
| MinIO paused for 4 s | 48,348 | 0 | 16,140 | 7, 940 ms | 0.58, 3.93 s |
| Leader and another ledger node killed for 4 s | 56,418 | 0 | 0 | 11, 93 ms | 0.15, 0.32 s |
| All ten nodes killed for 1 s | 112,582 | 8,119 (about 2 s of load) | 11,839 | 10, 1,077 ms | 0.18, 5.04 s |

All failed tries were in the last phase: 8,967 refused or cut connections, and 7,993 with 503 "catching up".

## Small ledgers

These had 20,000 opening rows, or 8,000 in `aud`. Their users try no other server. No promise was found broken.

| Run | Faults | Batches | Proofs | Receipts | Proofs with no answer | 503 | 404 | 410 | Longest without a proof | Slowest recovery |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| a: etcd, tight (no disaster was drawn) | 87 | 1,788 | 5,431 | 325 | 299 | 184 | 47 | 0 | 3.5 s | 1.4 s |
| b: retention of 5 s | 78 | 1,014 | 2,729 | 163 | 162 | 233 | 21 | 124 | 4.6 s | 4.4 s |
| c: move, demand, store damaged and put back, lost anchor | 53 | 1,661 | 5,092 | 368 | 189 | 53 | 54 | 0 | 4.1 s | 18.4 s |
| d: two lost majorities, with restores | 81 | 1,067 | 4,762 | 293 | 270 | 297 | 55 | 0 | 1.7 s | 2.6 s |
| aud: 30 auditors, 22,662 cosignatures checked | 69 | 702 | 3,484 | 255 | 170 | 94 | 49 | 0 | 5.6 s | 5.4 s |
| All | 368 | 6,232 | 21,498 | 1,404 | 1,090 | 861 | 226 | 124 | | |

Runs c, d and aud counted causes: 613 refused connections, 14 timeouts, 2 resets, 350 "catching up", 90 with the history unreadable, and 4 "not here yet".
In the table's order, 1, 15, 0, 0 and 3 receipts were refused, and `outcome` was unknown 0, 4, 2, 3 and 4 times.

## Not tried

- At ten million entries: 20,000 proofs a second, 30 auditors, cuts of the network or the power, and a run of over two minutes.
- A folder store, key ranges, a move of the store, the loss of every ledger node, all disks put back, and changes of auditors.

## Again at `1f0f5ba2`

A model that had written some of the fixes ran the first two, with the same harnesses. A model that had written none ran the upgrades.

| Run | Result |
|---|---|
| Ten million entries, five ledger nodes, 50,000 changes each 500 ms and 4,000 proofs a second, for 61 s | 242,382 proofs, none wrong. 7,161 got no answer, all after every node was killed. |
| 30 auditors and 85 faults | No promise broken. 4,819 proofs, beside which 123 requests got no answer, 135 got 503 and 24 got 404. |
| Upgrades from each of the four releases, with a folder and MinIO, and three old auditors left running | Held in ten runs, on small ledgers without load. |
