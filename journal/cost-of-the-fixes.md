# What the fixes after dcf91ee cost

Each file in [`bugs/`](bugs/) has its own fix's cost in availability or disk. This page has the time that they add together. Nothing was tuned.

`rootbook bench cluster --entries 2000000 --auditors 6 --relays 2 --seconds 20`, plain and with `--streamed` and `--csv`, on one idle 32-core AMD EPYC virtual machine.
The two commits ran in turn, three times each, with 40 batches of 50,000 changes and 20,000 proofs a second. No answer was wrong. Times are in ms, one for each run.

| Close to `saved` | `dcf91ee`, p50 | `0d975eb`, p50 | `dcf91ee`, p99 | `0d975eb`, p99 |
|---|---|---|---|---|
| Streamed | 8.8, 8.6, 8.9 | 13.9, 17.7, 17.2 | 18, 20, 21 | 23, 28, 29 |
| Whole | 45, 39, 37 | 43, 44, 42 | 63, 51, 46 | 54, 62, 59 |
| CSV | 59, 54, 60 | 68, 65, 68 | 76, 69, 72 | 84, 84, 80 |

A streamed batch takes about twice as long to be reported saved, and a CSV file about a seventh longer. The likely cause is that `exchange/seen` now takes two syncs before the
caller is answered, where it took one; that was not timed alone. The time to a cosigned root did not move (streamed, p50: 82 to 84 against 81 to 84), nor did a proof's (p50: 1.4 to 1.7 for both).
