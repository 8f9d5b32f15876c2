# The Kafka connector

**Problem.** The obvious consumer credited a deposit twice after a restart, split a trade over two roots, and stopped at a debit whose credit was on another partition.

## Where the offsets live

| Option | Why not |
|---|---|
| A consumer group's commits | They are a second agreement, so a kill between the two repeats or loses a batch. |
| An entry in the tree | It would change roots, and auditors would replay it. |
| **A note that is saved and anchored with the batch** | Chosen. |

So there is no group, no rebalance and no lease. Each batch names the id that it follows, and the ledger takes one of two. The loser reads the winner's note and stands by. It goes on reading the topic, so its ids are warm, and takes over after 2.5 s with no noted batch. An idle connector saves empty batches, and one that cannot hear a partition saves none.

Batches are not pipelined: an overdraft must be mended before the next batch can be cut.

## What a note says

Which of two events with one id counts depends on timing. My first plan made the merge and the window deterministic, so that a batch could be worked out again from offsets alone. It is simpler to write the decisions down: a note lists the offsets left out, held and released. Making a batch again is then a filter, which needs no earlier note and no setting.

An id is known while its event is among a partition's last 250,000 offsets. That follows from the topic and the last note alone. A window in time would rest on producers' clocks, and one in all events on the order of the merge.

## Debits before their credits

The connector knows no balances. Two things stand in for them.

1. **Partitions are merged by time,** and an event waits until every other partition has a later one, or was seen to end 20 ms after it came. A backlog is then cut where the exchange's own books once stood.
2. **The ledger's rejection names every overdrawn entry, with its shortfall.** With the rows that were sent, that gives the entry's balance before the batch. Its debits are then walked in the order of their times.
   One that was covered in its turn stays, then any that fits what is left, and the rest are held back. A held event is tried again when its entry gets a credit. All are tried together every fourth batch, since they may wait for each other.

A held event takes its credits with it, so the next rejection may name further entries, and a chain of trades costs one for each link. At the third, every entry that has not been named is taken to have held the least that it can have, and the batch must pass.
An event that is held on that doubt is tried again in the next batch, and never blamed. So no batch costs over three rejections, and a chain is worked out at three links a batch while other events pass it.

| Option | 300 early debits of different accounts | Why not |
|---|---|---|
| The rejection names one entry. Hold its largest debit, then two, then four, and halve the batch after eight rejections | About 20 set aside a second, with later events behind them | The first design. It also blamed a covered debit of 800 for a later one of 300. |
| Hold the latest debit first | The same | It blames good events behind a bad one. A trial that passes is saved, so no search can find the covered prefix. |
| The rejection gives the balance of every debited entry | One rejection, for chains too | An entry that nets to zero is never read, so it costs the close more reads, and megabytes. |
| **Shortfalls** | One rejection | Chosen. |

Shortfalls are no part of the sealed result, which every checkpoint would carry. The leader keeps its own until the seal, and adds them to that one answer. If the answer is lost, the connector sends the batch again.

Holding every debit that is not provably covered needs no rejection, but would hold nearly all real traffic.

## The library

This and the next section are as of 0.4.0. [The reader](kafka-reader.md) has since been written anew, and run on Apache Kafka.

| Crate | Found |
|---|---|
| `rdkafka` | It builds librdkafka, which is C. |
| `rskafka` 0.6.0 | It never looks at a fetch's aborted transactions, so it would credit them. |
| `kafka-protocol` 0.19 | Only the messages. Connections, SASL and leader changes would be ours. |
| **`krafka` 0.28.1** | Chosen. It reads only committed records, and has TLS, SASL and all four codecs with no C of its own. It is young, and changes often, so its version is pinned and only `topic.rs` uses it. |

## What the real broker showed

Tests run on Tansu 0.6.0, and on the library's mock for transactions, moved leaders, lost offsets and SASL PLAIN, behind TLS. **Apache Kafka itself, SCRAM and client certificates have not been run.** Tansu has none of those.

All tests passed with one record in each of the producer's batches. Real batches showed two faults of Tansu's, and the first would have lost events in silence:

- A fetch from the middle of a batch skips the rest of it, which looks like a transaction's gap. The connector now steps back until it sees a record that is not beyond the one it wants.
- Its listed end counts one record of the last batch, so a standby took the topic for cut short. The end now comes from a fetch.

## Speed

`bench/kafka/rate.py --backlog 1000000 --rate 125000 --seconds 8`, three runs of a release build on a quiet machine of 32 cores. It has one ledger node with a million entries, and Tansu with six partitions. Each event is a trade of four changes, and the books are checked by their root.

| What | Runs |
|---|---|
| A backlog of 4 million changes, from the connector's start | 695,000, 823,000 and 756,000 changes a second |
| The connector's CPU for a change | 1.1 to 1.4 µs |
| Its memory, with a million ids | 437 to 462 MiB |
| Live, as fast as the producer went | 484,000 to 489,000 a second, with the last root 0.3 to 0.4 s after the last event |
| From a kill to the standby's first root | 2.6 to 2.8 s |

The ledger was on the same machine. Since batches are not pipelined, a far ledger lowers the most that it can carry: each 100,000 rows cost a ticket and a commit in turn.

## Next

Metrics: lag, held events and repeats.

## What a tester found

- **A `--skip` that outlived its topic dropped a sound event of the new one.** The first fix left out only an event that was bad, lost, or held since before the start. That still dropped a debit that was held across a restart.
  Each stop now prints a checksum with the offset: of the record's time and bytes, or for lost offsets of the cut that they follow. A flag counts only where that fits, so the guess about why it was given is gone.
- **The largest debit was held back, though a later and smaller one was the overdraft.** Shortfalls mended that, and the crawl with it.
- **For `1,000` it advised `--decimal-mark`,** which it does not take. So did `stream`.
