# Readings since 0.3.0

After the known faults of 0.3.0 were fixed, four areas were each held against their documents by a reader who had written none of the code. An area
that gave a wrong answer or lost something was read again. Each later reading began with what the one before had left, and with its fixes.

| Area | First | Second | Third | Fourth |
|---|---|---|---|---|
| Restarts and restore | [8](restarts.md) | [6](restarts-again.md) | [4](restarts-third.md) | [0](restarts-fourth.md) |
| The exchange's side | [5](exchange.md) | [5](exchange-again.md) | [3](exchange-third.md) | [1](exchange-fourth.md) |
| Followers | [3](followers.md) | [5](followers-again.md) | [1](followers-third.md), a hang | |
| History | [5](history.md) | [4](history-again.md) | [3](history-third.md) | [1](history-fourth.md) |

The figures count finds of every kind: 54 in all. Each is mended, one of them only by a step in the runbook. Each page ends with what it left.

**The fall is weaker evidence than it looks.** The later readings were shorter and narrower: the fourth had ten minutes, and read mostly the third's
fixes. The fixes for its two finds were tested, and not read again.

A later reading, of [the design page](design-page.md), asked only whether a newcomer can follow it. Another [ran the manual](manual-trial.md) as a new user would, and that was [repeated for 0.4.0](manual-trial-0-4-0.md). A third read [the checks that changed with the store](changed-checks.md). A fourth held the store against [the services' documents](services.md). A fifth read [the excuses and changed checks again](changed-checks-again.md). A sixth read [the later changes to them](changed-checks-third.md). A seventh tried to break [the early slot](early-slot.md). An eighth read [the checks that changed for 0.4](changed-checks-for-0-4.md). A ninth read [later checks, and the riskiest changes](changed-checks-fourth.md). [The last changes before 0.4.0](changes-for-0-4-0.md) were read and tried too. Five more read [checks that changed for 0.5.0](changed-checks-for-0-5.md).

## What the finds say about the method

- No find was in the pure rule for a cold start. They were in what is gathered for it: headers shown before the asker started, or to a node that does not
  lead, and marks that a restore did not write. Enumerating a function's inputs says nothing of whether the inputs are true.
- Five rewritten tests had become weaker, and three of those hid new faults. So had the outside check's rule on time, and four of the simulator's. All were found by
  having somebody else compare the new with the old.
- The run [on separate machines](../outside-check.md) found what no reading or seed did: a follower that waited for ever for a removed folder, and a
  spool that stopped at a full disk.

## What the fixes cost

0.3.0 and `8eb179b` in turn, on an otherwise idle 32-core AMD EPYC, with `rootbook bench cluster --entries 5000000 --seconds 30 --auditors 6`. Times are in ms.
No root was late and no answer wrong. Nothing is slower by more than the noise. The load generator does not go through `submit`, which now also syncs `exchange/sent`.

| | 0.3.0, three runs | After |
|---|---|---|
| Close to root, p50 | 40.4, 35.4, 37.8 | 35.0, 35.2, 35.7 |
| p99 | 78.0, 43.6, 46.4 | 44.4, 45.7, 43.3 |
| Cosigned, p99 | 171, 137, 166 | 132, 151, 137 |
| A proof, p99 | 7.7, 7.2, 8.4 | 7.0, 7.5, 6.6 |
