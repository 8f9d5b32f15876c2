# Reading Apache Kafka exactly

**Problem.** [The connector](kafka-connector.md) had run only on Tansu and a mock. A tester wrote a broker from Kafka's source, and showed six faults with one cause: the reader guessed what the broker had said.
Five of them then showed on Apache Kafka 4.4.0 with 0.4.0. On its default settings, one quiet partition stopped all roots.

## Whose fetches

| Option | Found |
|---|---|
| krafka's consumer | A quiet partition's end goes stale. It hides which offsets an answer covers, and gives the producer's time under `LogAppendTime`. |
| rdkafka, in a reviewer's trial | It tells a partition's end once, so a frozen broker looks quiet. It hides compacted offsets too, and needs a C++ compiler, make and OpenSSL. |
| **Own fetches over krafka's connections** | Chosen. Each answer tells every end, every batch's range and its leader's epoch. TLS, SASL and the codecs stay the library's. |

The price is krafka's feature `internal`, which may change in any release, so its version stays pinned. Leader changes and aborted records are now ours.
There is one version of each request, and the fetch is the first that names a topic by its id. By name, a topic that is made anew could be read at the old offsets. So Kafka must be 3.1 or later.

## The rules

- **Each offset is a record, an aborted record or a marker.** Anything else is missing, also within a producer's batch.
- **A partition is at its end when the reader is at its last stable offset,** and not beyond it: a new leader tells an older end until its followers have caught up.
- **Every broker that has a replica is asked who leads,** twice a second, and the highest epoch counts. A leader that is cut off from its controller goes on answering, and would look quiet.
- **A note has the topic's id, and the epoch of each partition's last offset.** Two logs that agree on that are the same up to there. The fingerprint stays, for the notes of 0.4.0.
- **The reader judges nothing.** What it has read may be older or newer than the ledger's cut: a standby may have slept, and a truncation may take only records that no batch has. So at a gap or another history it ends, and a survey holds the whole topic against the ledger's cut.
  If that finds nothing, the connector starts afresh. That is why a running connector and a new one stop alike.
- **The survey covers every partition.** One unclean election strikes all of a broker's partitions. A stop that named one, and printed the others' offsets as sound, would lose the others' events.

A `--skip` for lost offsets was bound to the cut that it followed. A compacted log has thousands of gaps, which would have taken a start each. It is now bound to the topic's id, and spans from the first gap to the last. The records between are still taken.

The hold clock was to stop while the last stable offset trails the high watermark. Under transactional load it nearly always does, so the clock stops only once the offset has stood still for a second.

In the second format, `from` and the fingerprint's offset are distances from `to`. By count, an idle partition at offset 300 million takes 17 bytes with its epoch, where it took 24.

## Ids that outlive their events

| Option | Why not |
|---|---|
| In the notes | A batch has up to 25,000 ids, and a note 16 KiB. |
| In the store | The exchange has no keys to it. |
| Have a running connector forget what has expired | Both would then agree, and both apply the repeat. |
| A log of ids, written with each batch | By count 4 MB a second at full rate, for ids that the topic will have for days. |
| **A file for each partition, written again slowly** | Chosen. Only what has expired is taken from it, so it may lag by anything less than the retention. |

A folder that is new, and has no such files, knows only what the topic has.

## What was run

`testing/kafka/faults.py` plays each fault on a controller and up to three brokers, against three ledgers at once: one's connector runs throughout, one's is restarted, and one's standby takes over. Each was run once, on a busy machine.

| Fault | 0.4.0 | Now |
|---|---|---|
| An empty topic, and a quiet partition | No roots | The books match |
| A leader killed, stopped, frozen and reassigned | | The books match. No root while it was silent, and two within 1 to 2 s of the new one |
| All brokers killed, and the controller away | | The books match |
| An unclean election, with an event, a marker or an aborted record at the lost offset | With a marker, a restart goes on | Every start stops alike, and its flags give the true books |
| Transactions that interleave, abort, span fetches and time out | | The books match |
| Records deleted past the cut and a held debit | | Every start stops alike |
| A repeat's first copy deleted | Applied twice | The books match |
| Compaction on and off, also within a batch | Goes on | Every start stops alike |
| Partitions added, and the topic made anew | | Every start stops alike |
| 256 partitions, with the anchor in etcd | | The books match |
| Clocks an hour slow and 50 minutes fast, under both types | | The books match |
| Every codec, a record of 4 MiB, and cuts within a producer's batch | | The books match |
| A line of 24 Mbit/s, one of 2.4 with records of 900 kB, and a quota | The two lines: never read | The books match |
| SCRAM, a client certificate, sessions of 3 s, and DescribeConfigs denied | | The books match |
| Read denied | | Every start stops alike |

A blank was not run. Except for the first row, 0.4.0 had the brokers' fetch sessions turned off, since the quiet partition hides all else. A broker that answers with no brokers as it starts was seen only on the mock.

## Speed

`bench/kafka/rate.py --backlog 1000000 --rate 125000 --seconds 4`, three runs each of release builds, in turn, on a quiet machine of 32 cores. The broker was Apache Kafka 4.4.0 with fetch sessions off.

| What | 0.4.0 | Now |
|---|---|---|
| Changes a second from a backlog | 856,000 to 913,000 | 789,000 to 818,000 |
| The connector's CPU for a change | 1.27 to 1.40 µs | 1.35 to 1.38 µs |
| Its memory | 331 to 360 MiB | 277 to 289 MiB |
| From a kill to the standby's first root | 2.6 to 2.8 s | 2.8 s |

Live, both kept up with the producer's 486,000 changes a second. The 9% were not profiled. A broker's next fetch is sent only once the last has been parsed, which is the first thing to try.

## Open: `most_owed`

Whether a deposit needs an approval for `most_owed` still depends on which connector cuts it, since the connector does not know the totals. Neither option was built.

- **Let the ledger judge each peak** that is above every level which it has accepted so far. That needs no new request, but costs a commit for each asset whose total is rising, in every period. With a commit of 200 ms, three such assets would put the connector behind for good.
- **Have the ledger tell the totals.** It works them out for each batch while there are limits. The leader can keep those of the newest root, and give them on request. An event is then sent alone if it takes a total over the limit, and the partitions' largest rises are summed against the room.
  Until it is told, as after a leader's restart, a batch ends before an asset first turns round. A new connector must not learn them by saving an empty batch: that would take the id which awaits an approval.

The second is the one to build.
