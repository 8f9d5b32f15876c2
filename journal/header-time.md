# The time in a header

## The problem

The leader stamped each batch with its wall clock, and the spec forbids a header's time to fall. The guarantees said
that nothing was assumed about clocks, and 214 faults with 32 clock jumps had shown no violation. No rule looked at the
time itself.

The [outside check](outside-check.md) set every ledger clock a day ahead for 8 seconds. Nine minutes later, headers
were still dated tomorrow. `pin --at` chose a batch some 800 too early and exited 0, the daily pin was the wrong batch,
and `status` called the newest root 0 s old after four idle minutes. A jump of years would have been permanent.

The time had been harmless until pins, retention and alerts came to depend on it.

## Options

None was timed. The chosen one costs each ledger node one small call a second to each peer.

| Option | Against |
|---|---|
| Let the time fall again. | Released auditors halt on it, and finding a batch by time needs order. |
| Cap it by the exchange's clock, sent with each submit. | Released clients send none, and one laptop with a slow clock would misdate its batch. |
| Refuse batches while clocks disagree. | A broken time server would stop the exchange. |
| Doubt a step against the monotonic clock, alone. | A node that starts during the jump believes it. |
| The median of the ledger nodes' clocks, alone. | They often share a time server, and the test moved all five. |
| **Both of the last two.** | Clocks that are all ahead for over 10 minutes, or at a start, still get through, until [others' clocks](#clocks-outside-the-ledger) were added. |

## What shaped it

The two directions are not alike. A time that is too early is clamped to the previous header's, and is right again with the
next good reading. One that is too late stays. So every tie goes to the earlier reading.

The first sketch kept to the monotonic clock whenever the wall clock was in doubt. That is worse than no guard for a node
that starts during a jump ahead: it would distrust the correction, and stamp tomorrow for ten minutes.

## Clocks outside the ledger

No rule among the ledger nodes can help when all of them start a day ahead. So the exchange sends its clock with each submit, and
each ledger node asks the relays and proof servers for theirs once a second. The leader takes the exchange's time, or the time that more
than half of those followers have not passed, if it is over 5 s earlier than the ledger's. The followers cover clients that send no time.

The slow laptop was the objection. A ledger that starts ahead and an exchange that is slow look the same, but for one thing: the
previous header. A clock that shows a time before it is ignored. So a slow machine can misdate a batch by no more than the pause
before it and 5 s, and under steady load not at all. One that drifts slowly is followed, and the leader logs that with each batch.

| Set aside | Why |
|---|---|
| The median of ledger, exchange and followers | Followers probably share the ledger's time server, and would outvote a right exchange for good. Being early ends with the fault. |
| Also give way to a later clock | One machine that is ahead would then freeze every header. |
| Cap each header at the previous one plus a limit | An idle day is honest, and the next batches would be dated too early. |

A header that is misdated all the same cannot be mended, since the released rules forbid the time to fall. `--at` trusted the next
header's time to show that its answer was the last batch. It now refuses while that time is over a minute in the caller's future.
Once the true time has passed it, nothing shows the error.
