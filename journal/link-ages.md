# Judging a link's age

## The problem

A proof server judged a token by its own clock and the present setting alone. Three faults followed: [one wrong clock](bugs/one-wrong-clock-calls-new-links-expired.md) called new links expired, [a clock that went back](bugs/expired-link-works-again-when-a-clock-goes-back.md) revived old ones, and so did [a longer time](bugs/ended-link-works-again-after-links-last.md).

## The time

Every 2 s, while links expire, a proof server asks the ledger nodes for their clocks. It carries the time that most have reached forward by its stopwatch. The newest header, less 5 s, is a third lower bound.

| The link is | Answer |
|---|---|
| Current by the latest of those | It is honoured, so a slow clock costs nothing. |
| Expired by both clocks, or by either if they are within a second | 401 |
| Otherwise | 503, and the server's status says by how much the clocks differ. |

These options were argued, and not built:

| Option | Why not |
|---|---|
| Go by the ledger's time alone | With one ledger node, that is one clock again. |
| Compare the clock with the newest header | An idle ledger's header is old, however right the clock. |
| Be not ready while the clocks differ | If the ledger's clock is the wrong one, a balancer would drop every server, also for calls that need no token. Both packaged balancers repeat a 503. |
| Carry the latest time ever seen forward by the stopwatch | After a fast clock is put right, new links would be refused for ever. |

## What has ended stays ended

Two marks say up to which time of issue links have ended, and the later one counts.

- **The server's own,** in `data/ended-links`. It follows the time that its own clock and the ledger's have both reached, so no one clock can raise it, and only under a setting that most ledger nodes have just confirmed. It is saved at each look, with that time, which no link's age falls below. A start allows for 4 s more.
- **The control record's,** `links_ended_ms`. `links --last` sets it when it gives a longer time, if its own clock and the ledger's agree, for the servers that were down or are new. Such a record is of version 2. Lowering the mark takes two people, where those are required. It could have been derived from the records' own times, with no new field. But those are by their author's clock, and a fast one would have ended links that were yet to be issued.

Links that last for ever need no token, so no mark can hold there. `--last forever` therefore refuses unless it is given `--revive-ended`.

## What the first version got wrong

A tester found seven faults in it within half an hour. Two came from having one number stand for both the time and the setting: [a missed longer time](bugs/server-that-missed-a-longer-time-ends-good-links.md) and [a restart](bugs/restart-refuses-links-issued-after-a-longer-time.md). In two the command believed the ledger's time alone, [fast](bugs/one-fast-ledger-clock-ends-links-yet-to-be-issued.md) or [slow](bugs/one-slow-ledger-clock-revives-an-ended-link.md). Two came from [adding a field with no new version](bugs/command-of-the-last-release-revives-ended-links.md), and one from [a start with the ledger down](bugs/clock-that-was-put-right-still-refuses-links.md).

## What it costs

While links expire, each proof server makes two calls to each ledger node, one to each relay, and one small synced write, every 2 s. A proof takes a read lock and two more readings of a clock, which was not measured. A longer time needs most ledger nodes.

## What is left

- If a server's clock and most ledger nodes' all jump ahead, links end up to that time. Once the clocks are put right, new links get 503 until then, or until the file is removed, as the status says. A header of that time does the same, and only waiting or `--last forever` ends that. Such a jump cannot be told from clocks that were right and have gone back.
- A server that has heard no ledger node since its start has only its own clock, its file and the header. If that clock is fast, it says 401, and clients try the next server.
- With two signers, the record's mark is from when the change was proposed. A link that expired between then and the second signature works again at a server that was down, or has lost its file. At any other, only one that expired in the last 2 s does.
- Proof servers of 0.4.0 know neither mark.
