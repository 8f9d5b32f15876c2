# What the fixes after dcf91ee cost

Each file in [`bugs/`](bugs/) has its own fix's cost in availability or disk. This page has the time that they add together. Nothing was tuned.

`rootbook bench cluster --entries 2000000 --auditors 6 --relays 2 --seconds 20`, plain and with `--streamed` and `--csv`, on one idle 32-core AMD EPYC virtual machine.
The two commits ran in turn, three times each, with 40 batches of 50,000 changes and 20,000 proofs a second. No answer was wrong. Times are in ms, one for each run.

| Close to `saved` | `dcf91ee`, p50 | `4cb38305`, p50 | `dcf91ee`, p99 | `4cb38305`, p99 |
|---|---|---|---|---|
| Streamed | 9.4, 10.2, 9.2 | 15.3, 14.3, 15.8 | 21, 23, 16 | 28, 23, 28 |
| Whole | 37, 37, 39 | 43, 45, 47 | 49, 47, 49 | 52, 61, 63 |
| CSV | 57, 57, 55 | 62, 64, 69 | 67, 75, 68 | 72, 78, 103 |

| Close to a cosigned proof | `dcf91ee`, p50 | `4cb38305`, p50 | `dcf91ee`, p99 | `4cb38305`, p99 |
|---|---|---|---|---|
| Streamed | 90, 84, 81 | 84, 84, 83 | 108, 93, 87 | 90, 91, 95 |
| Whole | 107, 108, 109 | 109, 110, 112 | 115, 115, 117 | 118, 119, 132 |
| CSV | 122, 125, 122 | 123, 125, 134 | 129, 136, 130 | 134, 138, 152 |

A batch is reported saved 6 to 8 ms later in each form, at the median of the runs. The likely cause is that `exchange/seen` now takes two syncs before the caller is answered, where it took one; that was not timed alone.
The time to a cosigned proof is within 3 ms at the median, and a proof's did not move (p50: 1.4 to 1.7 for both). A cluster starts about a second later.
The newer commit's third run is its worst. It waited 6.4 s for its host's processors.
