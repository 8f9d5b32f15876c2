# The final check

A model that wrote none of the code ran these on `67ee8fe5`, but for two marked runs on `62ee7486`, a few fixes earlier. It read and extended [the earlier harnesses](seven-more-fault-runs.md), whose checkers share no code with the product.
Nodes were separate processes on one machine of 32 cores, which other tests overloaded, and these too where they ran side by side. "Load" is its load average.

**No answer was wrong, and no saved batch was lost.** One run failed the rule on recovery, and only one of the four large runs kept the brief's rate to its end.

## Ten million entries

There were 200 assets, five ledger nodes, two proof servers, two relays and one auditor, with MinIO as store and anchor. A batch of 50,000 changes was due every 500 ms.
Users asked for up to 4,000 proofs a second, half at the newest root and half among the latest 100. They gave up after 2 s, and tried the other server once.

- Plan 1 paused MinIO for 4 s, killed the leader and another ledger node for 4 s, and killed all ten nodes for 1 s.
- Plan 2 paused the leader, wiped a ledger node, paused a proof server, killed a relay and the auditor, wiped the other proof server, and killed the leader.

| Run, in order | Load | Batches | Longest from due to saved | Proofs | Of them `stale` | First tries: no answer, 503, 404 | Proved by neither server |
|---|--:|---|--:|--:|--:|---|--:|
| Plan 1, on `62ee7486` | 60 to 100 | 116 in 64 s | 7.8 s | 232,015 | 17,682 | 8,216; 4,809; 24 | 12,836 |
| Plan 1 | 230 to 245 | 45 in 68 s | 44.3 s | 219,979 | 87,811 | 57,839; 1,801; 213 | 24,415 |
| Plan 2 | 150 to 250 | 118 in 67 s | 7.4 s | 258,949 | 1,504 | 7,487; 48,762; 10 | 299 |
| Plan 1 | about 75 | 124 in 62 s | 5.1 s | 242,738 | 23,875 | 6,094; 3,900; 2 | 9,725 |

In the first and last runs, all that neither server proved came after every node was killed. In plan 2 it came after the leader's kill, while the wiped server was still catching up. In the second run, 1,154 were asked before every node was killed. One `submit` there was `unknown`, and saved when repeated.

Each proof was checked by the spec, against a model of the balances, and against the root that `submit` gave. None called an old root fresh, went back or got 410.
After each run every node held the root that the checker computed from all entries. Both servers had every header, cosigned, and proved the latest 100 roots. `outcome` was right for every id, and so were all 17 receipts. No node panicked or halted.
Each run's checker caught seven planted lies of seven.

## Thirty auditors

The recorder ran five ledger nodes, two relays, two proof servers and 30 Rust auditors on 20,000 opening rows, with MinIO. Faults hit processes, power, the network, disks, clocks and the store.
It recomputes every root, and holds each answer against the promises. Its users try no other server. On the record of seed 503 it caught 15 planted lies of 15.

| Seed, in order | Faults (on auditors) | Batches | Proofs | No answer, 503, 404 | Receipts | Slowest recovery | `stale` in a calm | Violations |
|---|---|--:|--:|---|--:|--:|--:|--:|
| 501, on `62ee7486` | 45 (10) | 460 | 2,151 | 8; 12; 25 | 215 | over 45 s | 2 | **1** |
| 501, cut off by the tester's time limit in its closing checks | 30 (2) | 176 | 2,021 | 13; 1; 45 | 238 | 44.4 s | 575 | 0 |
| 503 | 47 (8) | 286 | 3,007 | 3; 33; 49 | 236 | 4.9 s | 6 | 0 |
| 501 | 48 (6) | 585 | 3,431 | 242; 204; 35 | 221 | 6.3 s | 0 | 0 |

In the last two, all 582 batches that were read at the end had 30 cosignatures. One receipt was refused, as not yet cosigned.
Apart from the spool's, 60, 93, 17 and 54 submits ended `unknown`. The recorder cuts many short on purpose.

**The violation:** with no fault left, both proof servers held the newest batch, but went in and out of `stale` for the 45 s that recovery may take. It began as the tester started more runs and the load passed 200, and `status` then took up to 2 s.
That fits [the known `stale` under a slow anchor](../../docs/known-issues.md#wrong-answers), but the anchor's times were not measured. The second run, at a like load, nearly failed so too. The last, at a load of about 60, did not. A seed fixes the draws, not the timing.

## Upgrades

0.3.0, `dcf91ee`, `2124f31e` and `19374bec` were each upgraded, by `upgrade` or for the last by a rolling restart, once with a folder and once with MinIO. Each had three ledger nodes, two relays, two proof servers, three old auditors, 130 small batches and two pins.
A user asked for proofs throughout, and batches were sent between the steps. Then all servers were killed, a backup was taken and verified, and the ledger nodes were wiped and restored.

- In all eight runs the old auditors were the same processes at the end, and both servers had all three cosignatures for every batch.
- All 1,268 roots matched the checker's own, and all 18,317 proofs were right. Pins held. `prove`, `totals`, `rebuild` and `outcome` matched a model, for every batch in two runs and a sample in six.
- Another 865 requests got no answer and 218 got 503. All but one came during the upgrade or the kill.
- Each release's verifier accepted the new receipts, in 156 of 160 tries. The other four were absences under the trust file from before 0.3.0's `split-keys`, and passed under the new one, which step 5 says to publish.
- With a folder, `restore` asked for `--absent` for the old auditors, as the changelog says.

The first MinIO runs of 0.3.0 and `19374bec` outran the tester's 300 s at a load of over 200, after the upgrade, and were repeated with the sample. In one, a `rebuild` failed because the store did not answer in time.
One earlier run on `62ee7486`, from `19374bec` with a folder, passed too, and others there were stopped when the later program came.

## Not tried

- At ten million entries: 20,000 proofs a second, 30 auditors, cuts of the network or the power, and over 70 s of load.
- With 30 auditors: a folder, etcd, key ranges and restores. No Python or TypeScript auditor ran.
- Upgrades under a load of batches, or across machines.
