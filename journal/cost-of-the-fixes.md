# What the fixes after dcf91ee cost

Each file in [`bugs/`](bugs/) has its own fix's cost in availability or disk. This page has the time that they add together. Nothing was tuned.

`rootbook bench cluster --entries 2000000 --auditors 6 --relays 2 --seconds 20`, plain and with `--streamed` and `--csv`, on one idle 32-core AMD EPYC virtual machine.
The two commits ran in turn, three times each, with 40 batches of 50,000 changes and 20,000 proofs a second. No answer was wrong. Times are in ms, one for each run.

| Close to `saved` | `dcf91ee`, p50 | `8d074883`, p50 | `dcf91ee`, p99 | `8d074883`, p99 |
|---|---|---|---|---|
| Streamed | 9.0, 9.6, 9.0 | 16.1, 15.9, 15.2 | 52, 20, 19 | 23, 27, 22 |
| Whole | 37, 39, 39 | 43, 45, 45 | 48, 50, 53 | 59, 57, 55 |
| CSV | 58, 58, 60 | 63, 66, 63 | 73, 71, 73 | 77, 77, 75 |

| Close to a cosigned proof | `dcf91ee`, p50 | `8d074883`, p50 | `dcf91ee`, p99 | `8d074883`, p99 |
|---|---|---|---|---|
| Streamed | 88, 85, 81 | 84, 83, 84 | 111, 92, 86 | 94, 92, 92 |
| Whole | 107, 109, 108 | 111, 108, 112 | 122, 114, 119 | 119, 118, 117 |
| CSV | 125, 124, 127 | 126, 126, 126 | 138, 133, 140 | 137, 140, 139 |

A batch is reported saved 5 to 7 ms later in each form. The likely cause is that `exchange/seen` now takes two syncs before the caller is answered, where it took one; that was not timed alone.
The time to a cosigned proof is within 3 ms at the median, and a proof's did not move (p50: 1.5 to 1.7 for both). A cluster starts about a second later.
Two later changes to the commit path, 1d9979ab and 15ea5a96, were not timed.
