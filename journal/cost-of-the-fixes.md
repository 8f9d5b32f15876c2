# What the fixes after dcf91ee cost

Each file in [`bugs/`](bugs/) has its own fix's cost in availability or disk. This page has the time that they add together. Nothing was tuned.

`rootbook bench cluster --entries 2000000 --auditors 6 --relays 2 --seconds 20`, plain and with `--streamed` and `--csv`, on one idle 32-core AMD EPYC virtual machine.
The two commits ran in turn, three times each, with 40 batches of 50,000 changes and 20,000 proofs a second. No answer was wrong. Times are in ms, one for each run.

| Close to `saved` | `dcf91ee`, p50 | `19584648`, p50 | `dcf91ee`, p99 | `19584648`, p99 |
|---|---|---|---|---|
| Streamed | 9.5, 9.9, 9.3 | 16.5, 17.7, 15.2 | 23, 17, 24 | 26, 31, 24 |
| Whole | 38, 40, 38 | 47, 43, 44 | 46, 50, 46 | 58, 48, 52 |
| CSV | 56, 60, 58 | 66, 61, 64 | 72, 73, 80 | 75, 81, 77 |

| Close to a cosigned proof | `dcf91ee`, p50 | `19584648`, p50 | `dcf91ee`, p99 | `19584648`, p99 |
|---|---|---|---|---|
| Streamed | 86, 84, 82 | 85, 85, 82 | 111, 94, 91 | 93, 94, 91 |
| Whole | 110, 111, 108 | 115, 110, 109 | 120, 117, 120 | 130, 116, 121 |
| CSV | 124, 127, 124 | 130, 124, 127 | 134, 136, 140 | 141, 135, 140 |

A batch is reported saved 5 to 7 ms later in each form, at the median of the runs. The likely cause is that `exchange/seen` now takes two syncs before the caller is answered, where it took one; that was not timed alone.
The time to a cosigned proof is within 3 ms at the median, and a proof's did not move (p50: 1.5 to 1.7 for both). A cluster starts about a second later.

**One run was far worse.** The same two commits were timed once before, and only the CSV form's output was kept. Close to `saved` had a p50 of 57, 60 and 57 for `dcf91ee`, and 64, 133 and 64 for `19584648`.
In that second run batches stalled for 3.5 s, 12 of 40 were late, and proofs waited for up to 1.7 s. No answer was wrong. Its machine waited 5.9 s for its host's processors, but one of `dcf91ee` waited 19 s unharmed, so the cause is not known.
