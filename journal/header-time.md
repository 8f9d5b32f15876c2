# The time in a header

## The problem

At first the leader stamped each batch with its wall clock, and the spec forbids a header's time to fall. The
[outside check](outside-check.md) set every ledger clock a day ahead for 8 seconds, and nine minutes later headers were still
dated tomorrow. 0.3.0 answered with a vote: a node doubted a step of its clock for 10 minutes, gave way to the ledger's median,
and gave way again to the exchange's clock or to most followers'. It took 179 lines, and a table of five cases to explain.

All of that measured the wrong event. Spool a credit, note the time, and drain later: `totals --at` that time gave the books without
the credit, with every clock right. After an outage across midnight the daily pin was wrong in the same way. A regulator asks what the
exchange owed at an instant, and that is settled when the exchange closes a batch.

## The rule

The exchange states the close time. The leader only limits it, by the time that most ledger nodes' clocks are known to have reached.
With every clock heard, that is the median. A silent peer counts as the earliest possible, so no silence can raise the limit. 0.3.0 took
the median of those that had answered, which for a new leader could be its own clock alone.

It travels in the HTTP header that 0.3.0 used for the exchange's clock, and lands in the same field of the log. So no stored format
changed, nodes upgrade one at a time, and a client of 0.3.0 gets the time at which it sent.

The price is that the exchange's clock is believed. One that is slow dates batches early, and one that is ahead together with most of
the ledger's dates them late.

## A time that cannot be right

None of these was timed.

| Option | Against |
|---|---|
| Reject the batch. | A fast clock, or a broken time server at the ledger, would stop the exchange over a field that changes no balance. |
| Cut it to the limit, 5 s ahead. | The next five seconds' batches would inherit that. |
| **Date it by the ledger's time; raise an early one to the previous header's.** | In a backlog, every batch behind it is then dated now. |

The spool is where backlogs are, and it knows more: a batch closed before it was spooled, and before its successors were. It applies
those limits itself. The same objection turned out to hold with no typing error at all. A file that is mended by hand an hour into a
stop has a new modification time, and would have redated the hour's backlog.

`init` refuses a time in the future, since no ledger is there to limit it and trying again costs nothing. A saved id sent again with another
time is `saved`: by default every retry from a new process has another.

In a spool the time is a comment in the checksum's file. In the name, it would have made a repeated `spool add` a second batch with the
same id. As the modification time alone, it would not survive `cp -r`.

## What else had leaned on the old meaning

Header time used to advance about as fast as real time. Now it leaps, when a backlog drains or after a back-dated genesis.

- **Retention** counted back from the newest header, so a backlog older than the period was deleted as it arrived. Both the archive and the pins
  now go by a clock that follows the headers no faster than the node's stopwatch, and takes up a leap after one or two periods of running. It is three
  numbers in a file. Counting from the process's start would never expire anything on a node that restarts weekly. Files' own times
  jump with the wall clock. A cap on the clock's rate would never catch up with a genesis dated a year back.
- **Alerts** on the root's age and on missing cosignatures would have fired throughout a drain, and for good under a slow exchange clock. The one
  for a late root would have gone silent, since closes stay 500 ms apart through a failover. They now count from when a hub got the batch.
- **`--at`** cannot know that the newest batch is the last before a time, since a spool may hold more. It answers, and says so.

## Naming the batch before

`after` named an id, and a rejection passed down a pipeline only while the rejected submit was still running. A spool that took longer to read
its next file than the ledger took to answer sent that file with a fresh ticket, behind another writer's batch of the same id.

A pipelined submit now also names the digest of its predecessor's rows, and the ledger keeps the last batch's in its state. The client's link lasts
until the caller has taken the outcome, which no timing can change.

| Set aside | Why |
|---|---|
| Name the header's `rows_mark`. | The client would have to tag and sort every row to know it. |
| A new version of the request. | Ledger nodes would have to stop together. |
| Name the whole chain, by hashing each name into the next. | A program that resends its last few batches after a crash would be rejected. |

That left one case: another writer saves two ids in a burst, the first with other rows and the second with the very rows of ours. Our third
then followed the batch that it names. [A later reading](readings/exchange.md) closed it.

## Measured

One run each on real processes, on a busy machine with ext4.

| | 0.3.0 | Now |
|---|---|---|
| Another writer takes id 2 during a burst of files of 100,000 rows: the last saved id | 6 | 2 |
| 100 batches, each added four times beside `follow --delete` | stopped at the 45th, on a lone checksum | no stop |
| An idle `follow`, in a folder that had held 200,000 files: share of a core | 27% | 2% |
