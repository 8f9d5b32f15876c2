# One quiet partition stopped all roots

**Found by** the tester of clients and connectors, a model.

**Symptom.** With Apache Kafka's default settings, two of three partitions got 100 deposits, and no batch closed in 30 s. The same on Apache Kafka 4.4.0.

**Cause.** The library opened fetch sessions, whose answers leave out a partition with no news. The connector took that for a silent broker. Tansu has no sessions.

**Fix.** [The reader](../kafka-reader.md) opens none, so each answer tells each partition's end.

**Test.** `a_quiet_partition_stops_no_root_and_a_silent_broker_stops_all`, and `quiet` in `testing/kafka/faults.py`.

**Cost.** Each fetch names every partition. A backlog is read 9% slower. Kafka must be 3.1 or later.
