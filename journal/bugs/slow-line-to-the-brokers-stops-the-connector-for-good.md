# A slow line to the brokers stopped the connector for good

**Found by** the tester of clients and connectors, a model.

**Symptom.** At 24 Mbit/s, a backlog in 24 partitions was never read. The same on Apache Kafka 4.4.0.

**Cause.** A fetch asked for 1 MiB of each partition, and was dropped after 5 s.

**Fix.** A fetch asks for 1 MiB in all, and gets twice the time that the last one took, from 5 s to 10 minutes.

**Test.** `slow-line` and `slow-line-large-record` in `testing/kafka/faults.py`, which are too slow for CI.

**Cost.** One broker gives at most 1 MiB for each round trip.
